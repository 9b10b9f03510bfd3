# A corrected offset was added to the wrong one

- **Found by** an independent tester of 0.6.0 (a model instance). A spreadsheet's 0.5 was edited to 0.05 and submitted again, and the value got both.
- **Cause.** Only an equal offset counted as a repetition.
- **Fix.** An offset with the range, reason and variable of one in force, and another number, is refused with the id to withdraw.
- **Test.** `edited_offset_is_not_added_to_the_old_one`.
