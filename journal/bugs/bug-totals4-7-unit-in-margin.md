# Another unit days before the period failed a counter's total

- **Found by** an independent tester (a model instance).
- **Symptom.** A channel's unit was amended from `pulses` to `m3` 66 hours before the period. `total` failed, because a counter needs a volume.
- **Cause.** The unit check covered the whole margin, which had grown from one window to four.
- **Fix.** Another unit that ends at least a window before the period means no channel.
- **Test.** The case `counter-other-unit-in-margin` in `crates/exhibit/tests/cases`.
