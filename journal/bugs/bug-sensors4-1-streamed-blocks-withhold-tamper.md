# sensors4-1: a sensor with a window of 1 never sent its tamper reading

- **Found by** an independent tester (a model instance).
- **Symptom.** After a streamed reading it erased its keys and fell silent, and its cell did not declare it. Some LoRa plans have those settings by
  default.
- **Cause.** The event waits until the earlier blocks are acked. Only a closing block requested that ack, and a window of 1 has none.
- **Fix.** The newest streamed block is sent again with a request, as when windows are closed. Released firmware keeps the fault, because no station
  learns that a sensor was opened.
- **Test.** `the_event_follows_streamed_blocks_without_a_closing_block` in `crates/sensor/tests/state_machine/tamper.rs`.
- **Cost.** One repeated block for each tamper event.
