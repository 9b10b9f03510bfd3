# A declared rollover lost a pump's runs

- **Found by** an independent tester (a model instance).
- **Symptom.** A pump ran for two hours on every second day, and its register rolled over in the first run. The total was 0 m3 instead of 2,400, with
  reported gaps. Release 0.4.0 was right.
- **Cause.** A rollover after fewer than two similar rises divided the base by 256. After it, the base was the small wrapped value.
- **Fix.** A step is small if it is at most 1/128 of the modulus and does not end at 0. One similar rise directly before a small rollover keeps the base.
  A small rise counts if the register had its rate, within a quarter, one to three windows earlier, with no 0 and no fall since.
- **Rejected.** Without the limit on the size, or with a rate of up to twice the earlier one, steps of glitches counted in random histories.
  The final rule, with that of totals4-4, raised the excess by over 500 m3 in none of 4,200.
- **Test.** The case `counter-pump-across-rollover` in `crates/exhibit/tests/cases`.
- **Remains.** Near a rollover, a run is still a reported gap if its steps are larger, or if the pump rested for over three days.
