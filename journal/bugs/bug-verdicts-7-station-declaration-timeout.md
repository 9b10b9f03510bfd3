# A timeout left a stolen station's keys trusted

Found by an independent tester (a model instance).

**How it showed.** If no peer answered within 2 s, as on a satellite link, `declare --station` exited with 0 and trusted the hours since the
station's last signature. A second tester found the same (record-7).

**Cause.** A timeout of the lookup gave `None`, which means no restriction.

**Fix.** The lookup needs `q` responses of each of the station's cells, with the usual timeouts, unless a signature already proves the
declared hour. Otherwise the command fails and names `--last-running`. If a quorum knows no signature of a member, all keys of its tenure
count as exposed.

**Test.** `station_declaration_needs_a_quorum_to_find_the_latest_signature` in `crates/pastnet/tests/second_machine.rs`.

**Cost.** Without a quorum, a station can be declared only with `--last-running`.
