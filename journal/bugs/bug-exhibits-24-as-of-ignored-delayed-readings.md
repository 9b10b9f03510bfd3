# `--as-of` accepted an exhibit that predates a backlog

- **Found by** an independent tester (a model instance).
- **Symptom.** With current records and `--as-of T`, a total of 33 m3 was accepted although readings verified before `T` make it 144 m3.
- **Cause.** `--as-of` was compared only with the declarations' as-of time, which newer records advance. They say nothing about readings.
- **Fix.** If `T` is after the readings' as-of time, a gap in the required range gives exit code 3, unless the longest delivery limit had passed by then. An exhibit without gaps stays acceptable at any later time.
- **Test.** `later_as_of_time_needs_the_readings_that_could_fill_a_gap`.
- **Cost.** With `--as-of`, an exhibit with a recent gap that nothing filled also exits with 3. So does one from an archive with any gap, since its earliest page sets the as-of time.
