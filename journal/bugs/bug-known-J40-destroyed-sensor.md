# A destroyed sensor's last readings never verify (open)

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** In `destroyed-sensor`, 18 readings of 12 sensors never verify. The same happens beside a lost block.

**Cause.** A reading's witnesses travel in its own and the next `window_length - 1` blocks.

**Why no station can fix it.** With a window of 3, the last block carries at most 3 of 7 witnesses, and the others were destroyed with the sensor. A notary that vouched without its witness would
vouch equally for a captured origin's forgery. With the second last block at most 5 have left the sensor, and it can be 4. This holds for every deployed sensor, whose window is fixed.

**Attempt.** A sensor cannot foresee its destruction, so every frame must carry at least `q` witnesses of its reading. That is `window_length` 1. In the simulator:

| Scenario | Default window | `window_length` 1 |
|---|---|---|
| `destroyed-sensor` | 18 unverified | 0 |
| `jam-20-minutes`, with 10 sensors | 0 lost | 851 samples lost |
| `radio-airtime-default` | At most 40 B and 1.01 packets per reading | 93 B and 2.0 packets |

As a default it would trade up to two readings per destroyed sensor for about 85 samples per sensor in each such jam, so it stays a choice per sensor.
Sending the open accumulators with each frame, without buffering them, would avoid the loss in a jam but not the airtime. It needs a new frame and was not built.

A sensor that was jammed through `f` replacements has no key of `f` present members, and the retired ones must not vouch, so no quorum can check its readings.

**Test.** `scenarios/destroyed-sensor.toml`, expected to fail.
