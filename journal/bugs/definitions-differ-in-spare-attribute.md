# Stations and verifiers disagreed on whether two definitions are equal

- **Found by** the author of the spare entry, as a regression that was never released.
- **Symptom.** Two operator-signed definitions of one id that differed only in a spare column left the sensor undefined for stations, and defined for a verifier.
- **Cause.** Stations compared whole definitions, and a verifier lacks the spare entry.
- **Fix.** Both compare definitions as an exhibit shows them. The earliest equal one has the spare attributes, in any order of insertion. A cell attests only a definition that equals the present one in both forms.
- **Test.** `definitions_that_differ_in_a_spare_attribute_have_one_result`, which was an expected failure.
- **Cost.** An operator key can choose the spare attributes of a sensor that is not attested yet. It can amend them anyway.
