# Genuine readings were called altered after an outage

**Found by** two independent testers (model instances), on real processes, as verdicts-16 and tools-11.

**Symptom.** While a backlog drained, or after its sensor stopped, acked and unaltered readings were `pending,witness_mismatch`.

**Cause.** A slot reported a mismatch for every complete window without a vouch. A deferred witness is all zeros, and the next one also covers the window before it, so neither can be
checked until the double window is complete. A successor's valid window that awaited other slots' testimony counted too.

**Fix.** A mismatch needs a witness that is known to cover one window, or the whole double window with both halves evaluated. `status` uses the same rule to name an origin.

**Test.** `witness_mismatch_needs_every_block_that_the_witness_covers`.

**Cost.** An altered reading in an incomplete double window is `awaiting_witnesses`.
