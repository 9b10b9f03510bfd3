# L33: `add` accepted a radio load that `init` refuses

- **Found by** an independent tester (a model instance).
- **Symptom.** 3,000 added sensors overloaded the channel, and got the short window.
- **Cause.** Only `init` used the radio plan.
- **Fix.** `add` gives the long window, and refuses a change that exceeds a limit further than before. It computes with the stored ack interval,
  because sensors in the field keep theirs.
- **Test.** `addition_follows_the_radio_plan` in `crates/pastnet/tests/provisioning.rs`.
- **Cost.** `add` can refuse what `init` would carry with rarer acks. It knows only the sensors in this machine's `coverage`.
