# J26 and L34: a cut last value, and codes that can be measurements

**Found by** an independent tester (a model instance).

**How it showed.** A file that ends inside its last value gave a shorter number. A real 9999 among values near 5,000 was dropped as missing, and a
code of 7999 was kept beside a 7,400.

**Cause.** The reader guessed in both cases: from the number of decimal places, and from a distance of 10%.

**Fix.** It refuses and names the remedy. A last row that ends with the value needs its line break. A code is missing without an option only if it is
further from every other value than five times their greatest magnitude.

**Not fixable.** A value that is
cut in the last column and then followed by a line break is a well-formed file with another number, which no reader can detect.

**Test.** `no_truncation_of_a_file_changes_a_value` and `code_that_could_be_a_measurement_is_refused` in `crates/table/tests/logger.rs`. Two earlier
tests asserted the guesses, and now assert the refusals or have the line break.

**Cost.** A hand-typed file without a final line break is refused if its last column is read. A column with codes near its values needs an option.
