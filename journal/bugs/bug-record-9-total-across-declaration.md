# record-9: a total that ran across a declaration counted some tainted readings

**Found by** an independent tester (a model instance).

**How it showed.** `total` gave 410.75 m3, where the records before the declaration gave 450.16 m3 and those after it none.

**Cause.** Pages that were evaluated under different registries went to one integrator.

**Fix.** `total` and the gateway's `totals` start a site again when a page's relevant records differ from the integrator's, and fail after five
attempts. Comparing the registries' lengths would have restarted for unrelated records.

**Test.** `a_total_starts_again_when_a_page_brings_a_record` in `crates/pastnet/tests/gateway/totals.rs`.

**Cost.** A site is read again when one of its records arrives meanwhile.
