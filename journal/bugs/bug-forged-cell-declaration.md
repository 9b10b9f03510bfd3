# A void withdrawal put a forged declaration by a cell in force

**Found by** an independent tester (a model instance), by reading. A test confirmed it.

**How it showed.** Retired stations' keys endorsed a declaration, and a revoked operator key withdrew it. The sensor was then tainted.

**Cause.** Any withdrawal, effective or not, counted as proof that the cell had made the declaration.

**Fix.** Only an effective one does. The declaration stays listed, without effect, because a reader could not otherwise accept the withdrawal that a
summary names. A copy with valid endorsements still replaces it.

**Tests.** `void_withdrawal_puts_no_declaration_of_retired_keys_in_force` in `crates/evidence/tests/cell_records.rs`, and the exhibit case
`void-withdrawal-of-forgery`, for both verifiers.

**Cost.** None.
