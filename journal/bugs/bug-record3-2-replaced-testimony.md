# After three station declarations the gateway kept `verified` where `query` did not

- **Found by** an independent tester (a model instance).
- **Symptom.** Seven members testified, five sealed, and three of those were declared. `query` gave `notaries_compromised`, and the gateway and its
  feed `verified`.
- **Cause.** The replica kept the testimony with which a range closed. The cell had replaced that by the seal, so nobody could prove the gateway's
  verdict.
- **Fix.** When over `k` stations of a cell are declared, each change of those declarations reopens every range whose seal it can void.
- **Test.** `testimony_that_the_cell_has_replaced_by_a_void_seal_verifies_nothing` in `crates/pastnet/tests/gateway/replica.rs`.
- **Cost.** The gateway then reads the cell again from three hours before the declared time, and the feed repeats those rows.
