# record-10: a running query printed tainted readings as verified

**Found by** an independent tester (a model instance).

**How it showed.** With a consumer of 150 rows a second, 5,778 rows were printed as `verified` more than 60 s after the declaration.

**Cause.** The records were checked once for a page of up to 150,000 readings.

**Fix.** `query` takes chunks of 128 readings. When the page's records are about to be 5 s old, a read of empty ranges checks them, and if they differ
the remainder of the page is read again. The gateway's `readings` still evaluates up to 50,000 readings at a time, as of the time that it states.

**Test.** `a_running_query_applies_a_declaration_within_a_page` in `crates/pastnet/tests/query.rs`.

**Cost.** A page that takes over 0.4 s to write costs a further round trip, and then one every 2.5 s; on a link slower than 2 s, one for each 0.4 s of
writing.
