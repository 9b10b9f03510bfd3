# A full quota of kept signatures can cost an exhibit its proof (open)

- **Found by** an independent tester (a model instance).
- **Symptom.** If the members did not keep an exhibit's signatures, `verify --records` exits with 3 once their signers are replaced on another machine, unless the records file renews the evidence.
- **Cause.** A replacement lists the kept signatures in its record, so their number must be bounded, and all readers share that bound.

No fix was built. These designs were worked out on paper:

| Option | Why it is not enough |
|---|---|
| `exhibit` fails if no quorum keeps the signatures | One reader could then stop every exhibit of a cell for two hours at a time |
| A quota for each reader key | All tokens of a gateway share its key. The gateway also needs a quota for each token |
| A larger quota | It only delays the same result, and enlarges each replacement |

The second one, with both quotas, is the fix to try.
