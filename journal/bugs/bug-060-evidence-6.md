# An offset stopped a site's totals if a retired device had another unit

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** `total` blamed an incomplete change, and its remedies changed nothing.
- **Cause.** The check for a missing copy compared the records' effects, and an offset in another unit is an exclusion. A retired device's unit also counted for all later time.
- **Fix.** Devices with the same records lack no copy. A unit of the wrong kind is ignored from a window after the device's service. `rating add` ignores what a device measured that was retired before the rating starts.
- **Wrong guess.** Skipping the comparison whenever units differ let a really missing record pass, which existing tests caught.
- **Test.** `unit_of_a_retired_device_does_not_stop_later_totals`, `rate_of_a_replaced_device_stops_only_the_counter_totals_of_its_own_time` and `rating_can_derive_the_variable_of_a_retired_device`.
- **Cost.** None was measured.
