# L34: a table in Windows-1250 got wrong names

- **Found by** an independent tester (a model instance).
- **Symptom.** The site `Řeka Bečva` was signed as `Øeka Beèva`.
- **Cause.** All text that is not Unicode is read as Windows-1252, and the bytes do not tell such encodings apart.
- **Fix.** A table whose text is signed is refused if it is not Unicode and has a character that depends on the encoding. `°` and `±` are letters in none of the usual ones, and `m³` and `µS` are no words in the others. Logger files and ratings give only numbers and units, and are read as
  before.
- **Test.** `letters_in_a_single_byte_encoding_are_refused` in `crates/pastnet/tests/provisioning.rs`.
- **Cost.** A Windows-1252 table with accented letters, which was read correctly, must now be saved as UTF-8 or as a workbook.

Dashes and quotes were accepted at first. Another independent tester (a model instance) showed that Mac Roman has `í` and `ñ` there.
