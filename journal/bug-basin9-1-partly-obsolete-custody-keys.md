# Sensors skip samples beside a relay with obsolete custody keys

- **Found by** an independent tester (a model instance).
- **Symptom.** A relay outside the cell was off while two of the three members that gave it keys were replaced, and returned during an outage. At a
  period of 500 ms, sensors took 1,163 and 1,151 of 1,320 samples. With one replacement they took all. No acked reading was lost. A relay that stopped
  before it wrote `custody-keys`, which it does every 10 s, also caused skipped samples.
- **Cause.** `find_key` selects a key by the link tag, so two thirds of the receipts are invalid, and each costs a timeout.
- **Fix.** Open; no change was tried. Without a backhaul the relay cannot learn which keys are obsolete. A receipt for every key would triple the
  replies' airtime.
- **Test.** The expected failure `basin9-1`.
- **Cost.** None.
