# verdicts-3: revoking a thief's reader revoked a station

**Found by** an independent tester (a model instance).

**How it showed.** A thief certified three members' transport keys as readers. The documented clean-up revoked them, and the cell stopped for good.

**Cause.** A revocation names only a key, and `key revoke` did not ask who else holds it. Stations cannot refuse such a certificate, because that
would depend on the order in which records arrive.

**Fix.** `key revoke` refuses a station's key. It also refuses a reader's name whose key has another certificate, since the same trick would revoke
an honest operator or gateway. Both messages say how to void the certificate alone.

**Test.** `revoking_a_reader_reaches_no_station_and_no_other_holder` in `crates/pastnet/tests/revocation.rs`.

**Cost.** None. A cell that has already lost its members in this way needs `recover-cell`.
