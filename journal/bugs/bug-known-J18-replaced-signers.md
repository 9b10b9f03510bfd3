# Current records refused a genuine exhibit after its signers were replaced

- **Found by** an independent tester (a model instance), who reproduced J18 and L7.
- **Symptom.** `verify --records` exited with 3 after three healthy signers were replaced in the exhibit's hour, or after a signer of its unsealed rows was declared and replaced.
- **Cause.** A replacement voids its station's unlisted signatures of the keys that may still exist. No member keeps summaries, or testimony that a seal has pruned, so it cannot list them.
- **Fix.** Such signatures cannot count, since a thief could make them. Given the exhibit's path, `pastnet records` adds a present quorum's evidence for the voided ranges. Both verifiers trust a page
  again if that evidence shows no omitted or downgraded reading, and keep the rows verified that it verifies. The voided summaries then confirm no record.
- **Test.** The cases `renewed-*`: one genuine exhibit, and seven that must not be accepted.
- **Cost.** A records file with evidence has version 2. In a cell with a replaced or declared station, `records` verifies the exhibit first.
- **Later.** See [J18c](bug-known-J18c-records-without-a-path.md) for records without the path, and [totals4-6](bug-totals4-6-reading-in-flight.md) for readings that arrived after the as-of time.
