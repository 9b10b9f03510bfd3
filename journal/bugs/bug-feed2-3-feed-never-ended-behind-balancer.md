# A feed client that changed gateway at every request might never see `has_more` false

- **Found by** an independent tester (a model instance).
- **Symptom.** With three busy cells, none of 200 responses had `has_more` false.
- **Cause.** Each cell began its next batch at once, and each batch repeated a minute of changes, so their ends need not coincide.
- **Fix.** The cursor names the cells whose copy is complete. Those send nothing, and keep their as-of time, while another cell is in a batch that
  another process began.
- **Test.** `a_complete_cell_waits_for_the_batches_of_the_others_behind_a_load_balancer` in `crates/pastnet/tests/gateway/feed.rs`.
- **Cost.** Behind a load balancer, a cell's new rows wait for the longest batch.
