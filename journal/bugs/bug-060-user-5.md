# user-5: every spare column of the sensor table went to the other side

**Found by** an independent tester of 0.6.0, a model instance, who followed the guide.

**How it showed.** After `init` with the columns `Gate code` and `Landowner phone`, both values were in `registry.txt` and `verify --details` of every exhibit, even after
`add --update --correct-past` had emptied them. `report.html`, which the preparer reviews, had neither.

**Cause.** A record can withhold only whole entries, and a sensor's attributes were in the one entry that defines or amends it. The station table does not have the mistake:
a station's whole entry is always withheld.

**Fix.** A definition or amendment with spare attributes has version 8 and one more salted entry, which holds them for all its sensors. No proof needs it, so the existing selection
withholds it on every route, and `Contents::check` refuses an output that has it. The three attributes that totals read stay in the sensor's entry, which verifiers already require.
A record that has one of them, in any spelling, in the last entry is malformed, so no station stores it. Both verifiers ignore a disclosed last entry, so a maker gains nothing by showing it.
For records of earlier releases, `exhibit` and `records` warn of each value, and the report lists them.

**Options that lost**, on paper only:
- A salted hash for each attribute. The verifier needs the names to know that none affects totals, and a name such as `Gate code` is itself a disclosure.
- One more entry for each sensor. It doubles the digests of a batch in an exhibit, and no command discloses chosen attributes.

**Tests.** `crates/exhibit/tests/cases/spare_attributes.rs` has seven cases, which both verifiers run. `exhibit_omits_the_attributes_of_a_device_at_its_next_site` was an expected failure, and now passes.
On real processes, 0.6.0 put the values into exhibits from the stations, the gateway and the archive, and into both kinds of records file. With the fix none of the five has them.
On a deployment that 0.6.0 provisioned, the report lists the old values, and an amendment's new value is absent.

**Cost.** One digest for each such record in an exhibit; speed was not measured. A cell of 0.6.0 refuses such a record until it is upgraded. An exhibit can no longer show a harmless attribute, such as a water right's number.

**What remains.**
- Values that an earlier release signed are still disclosed (`known-issues/old-spare-attributes.toml`).
- The name and position of a moved device's other site are too (`known-issues/moved-device-description.toml`).
- New with this fix, and [since fixed](definitions-differ-in-spare-attribute.md): if two operator-signed definitions of one id both count and differ only in spare attributes, stations call the sensor undefined, while a verifier sees equal definitions.
  The rows are the same under either. By reading the code, and not tried: equal definitions of versions 7 and 8 with spare attributes differ for a verifier, so that no exhibit can be made until the root key defines the sensor.
