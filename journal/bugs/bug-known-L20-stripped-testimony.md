# Captured members could remove an overdue seal's testimony from honest members' copies

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** Two members rewrote an overdue seal without its testimony. Honest members that refilled their disks took those copies, and declaring the seal's signers then voided its readings.

**Cause.** The root does not cover the testimony, and a notary without the certificates took the first copy unchecked.

**Fix.** A notary checks the testimony of a copy, with the function that the archive uses. If some reading lacks its proof, it stores the copy all the same, fetches every peer's, and keeps the one that proves most.

**Rejected.** Refusing such a copy until `k + 1` peers have sent one. After lost disks, one honest member may be the only holder of the seal.

**Test.** `copy_of_an_overdue_seal_without_its_testimony_is_replaced_by_a_peers`.

**Still open.** The list of those seals is in memory, so a restart in the seconds before an honest peer's copy arrives keeps the stripped one on that station. Copies that were stripped earlier are not checked again.

**Cost.** A refill verifies all kept testimony. A seal whose testimony no member has is downloaded up to seven times.
