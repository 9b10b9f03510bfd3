# Later records prolonged a declaration's wait for a lease without end

**Found by** an independent tester (a model instance), by reading. A test confirmed it.

**How it showed.** While a reader renewed its lease and the registry kept changing, a station never acknowledged a declaration that it had stored.

**Cause.** Each new record moved the one time until which all declarations waited.

**Fix.** A declaration keeps the time that applied when its acknowledgement was first requested. Every later lease is on a registry that holds it.

**Test.** `later_records_and_leases_do_not_prolong_the_wait_of_a_declaration` in `crates/notary/src/read/lease.rs`.

**Cost.** One entry in memory for each waiting declaration.
