# An amendment of a replaced sensor missed its successor

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** A new owner in the row of the replaced `0037` was accepted, and the former owner's token read the readings of `0037b`. A corrected site name split the site.
- **Cause.** `add --update` compared each row with its own sensor only.
- **Fix.** It refuses unless the later devices of the site have or get the value. Applying the row to the successor lost: a master spreadsheet with both rows would then contradict itself, and an old row would undo the successor's amendments.
- **Test.** `amendment_of_a_replaced_sensor_must_reach_its_successor`.
- **Cost.** The successor needs a row. Nothing compares the attributes of two meters that are both in service.
