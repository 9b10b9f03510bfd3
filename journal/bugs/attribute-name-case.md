# `token issue --attribute owner:...` did not find the column `Owner`

- **Found by** an independent tester (a model instance).
- **Symptom.** It said that no sensor had the value. The API's `attribute` had status 404.
- **Cause.** Both compared the name exactly, whereas tables ignore its case.
- **Fix.** Both fall back to a name that differs only in case. A token stores the registry's spelling, so no issued token reads more than before.
- **Test.** `operator/attribute_name_case.py`, and `conditions_and_datastreams_keep_their_rows_after_a_move_and_a_sale`.
- **Cost.** None.
