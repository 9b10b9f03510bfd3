# A reading of a void seal was `verified` or `notaries_compromised`, depending on the reader

- **Found by** the case `gateway/gateway_keeps_void_rows_verified.py`, in 2 of 10 runs. It needs more than `k` declared stations.
- **Cause.** A member that keeps a certificate at a sealed index keeps whole leaves of testimony, which also prove the neighbors. It sent them only if the range had that index, so `query`
  depended on its range. And a member that reopened for the third declaration logged nothing about them, so a gateway that had already read the range from the others never asked again.
  The second path was found by reading; no trace shows that the failed runs took it.
- **Fix.** While over `k` stations are declared, a member's evidence has each kept testimony that overlaps the range. After each replay it logs the neighbors of its kept certificates as revised.
- **Test.** `crates/notary/tests/sealing/void_seals.rs`. The case then passed in 12 of 12 runs.
- **Cost.** In such a cell, each start of a member makes a gateway read those ranges again.
