# `/api/v1/exhibit` could send an exhibit that the verifier refuses

- **Found by** a review of the code. It has not been reproduced: a live export lacks a proof only in a race, such as a reading in flight at a page boundary.
- **Cause.** `pastnet exhibit` exits with 1 if the findings of its own exhibit list missing proofs. The gateway ignored that list.
- **Fix.** It answers 409 with the code `unproven`, the objections and the remedy. Like the command, it still delivers an exhibit whose completeness a recovery
  has left unproven, because no repeat can change that and the report states it.
- **Test.** `missing_proofs_give_status_409_with_each_objection` in `crates/gateway/src/api/exhibit.rs` covers only the response, not the race.
- **Cost.** Such a request must be repeated.
