# `fleet` added invented values to real sites

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** `fleet --duration 3s`, as the guide ran it, gave every unexported sensor permanent, verified values. A register went from 2500 to 125.60.
- **Cause.** Nothing told a sensor from a table from a generated one.
- **Fix.** `fleet` and `sensor` ask unless each sensor's first definition equals what the generator gives for its number, with the latitude beside a station. A mark in the definition lost, because existing deployments lack it.
- **Test.** `site_from_a_table_gets_synthetic_values_only_after_a_confirmation`.
- **Cost.** Scripts need `--yes` or the variable. A table's row counts as generated if it is exactly `sensor-N,site-N`, without variables, attributes or coordinates, and some station has no coordinates.
