# An exhibit shows the other sites of a moved device (open)

- **Found by** the author of [the disclosure check](../disclosure-check.md).
- **Symptom.** The exhibit of a site has the name and position of each other site that one of its devices has served.
- **Cause.** Three entries have that name, and a verifier requires each: the amendment of the move, the definition if the other site came first, and the other site's device list, which names the device.
- **Test.** `exhibit_omits_the_name_of_the_next_site_of_a_device`, an expected failure.

No fix was built. These designs were worked out on paper:

| Option | Why it is not enough |
|---|---|
| Withhold an amendment that starts after the exhibit's end | An exhibit that spans the move needs it to prove that the device left, and the device list still has the name |
| Move the name and position of an amendment into its spare entry | It covers neither the definition nor the list, so the usual move still discloses the name |
| A site digest in all three entries, with the name in a further entry | It would work for new records. Every definition then needs version 8, which a cell of 0.6.0 refuses, and a batch has twice the digests. An unsalted digest of a short name can be guessed, so a site also needs a salt that all its records share |

The last one is the fix to try. Records that are already signed cannot be repaired, because their ids cover the whole entry.
