# The gateway kept a later `received_at` than `query`

- **Found by** an independent tester (a model instance).
- **Symptom.** A gateway kept a time 3 s later than another one had shown, 33 s after the receipt.
- **Cause.** A range stays open for 60 s unless enough slots have signed a time that no further testimony can lower. A seal states one time for all
  its signers, so it closed the range.
- **Fix.** The certificate must pass that test too. Partly: the time stays later if the testimony comes after 60 s, or if the follower saw only the
  seal. Stations keep no index of lowered times, so the gateway would have to read every seal again. The rise of up to 2 s between two quorums of
  `query` also remains; [verdicts-without-vetoes.md](verdicts-without-vetoes.md) has the attempts. Either time is a proved upper bound, and a
  declaration reopens the readings whose verdict it could change.
- **Test.** `a_sealed_reading_stays_open_while_testimony_can_lower_its_receive_time` in `crates/client/tests/follower.rs`.
- **Cost.** Such a reading stays in the follower for the rest of its minute.
- **Seen again** by another tester in 4 of 14 fault runs with seals every 5 to 10 s, by 3 to 12 s, with testimony under a minute late. No script reproduces that on real processes.
  The likely causes are the follower that sees only the seal, and the import of archived seals without the kept certificates.
- **Expected failure.** `testimony_lowers_the_receive_time_of_a_reading_that_was_read_from_a_seal` in `crates/client/tests/follower.rs` shows the former.
- **Tried.** `is_anchor` also required a certificate within the first 60 s, by comparing the number of proofs with the number of pooled seals. That passes this test.
  It was not kept: the import and later testimony still leave the later time, and a burst that the follower reads from seals would stay open for a minute,
  at a cost that was not measured.
