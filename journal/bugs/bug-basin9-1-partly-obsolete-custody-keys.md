# Sensors skip samples beside a relay with obsolete custody keys

- **Found by** an independent tester (a model instance).
- **Symptom.** A relay outside the cell was off while two of the three members that gave it keys were replaced, and returned during an outage. At a
  period of 500 ms, sensors took 1,163 and 1,151 of 1,320 samples. With one replacement they took all. No acked reading was lost. A relay that stopped
  before it wrote `custody-keys`, which it does every 10 s, also caused skipped samples.
- **Cause.** `find_key` selects a key by the link tag, so two thirds of the receipts are invalid, and each costs a timeout.
- **Fix.** The relay keeps to one key until the sensor's next frame looks like a refusal, and writes new keys within a second. A receipt for every key would triple the replies' airtime.
  With two of three keys wrong, a sensor accepted 445 receipts in 900 s if any lower or equal index counted as a refusal, and 661 if only an equal one did, against 868 with valid keys. We had
  missed that a sensor sends its last 40 s first, so its first index advances without any receipt. A refusal is now a frame that follows a pause and does not continue the blocks.
- **Test.** `relay_keeps_to_the_custody_key_that_the_sensor_accepts`.
- **Cost.** A lost frame or a probe also changes the key, which costs a timeout for each wrong one. A relay whose keys are all obsolete still gives no valid receipt.
