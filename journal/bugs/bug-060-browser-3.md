# A declared sensor was reported as voided signatures

- **Found by** an independent tester of 0.6.0 (a model instance). The verdict advised repeating `pastnet records`, although no station was declared.
- **Cause.** `find_voided_range` counted the verdict `received_after_compromise` as a lost proof.
- **Fix.** It no longer does, and both verifiers name the sensor's new compromise time.
- **Test.** `later_declaration_of_a_sensor_is_named_and_voids_no_signature`.
