# Records that a cell makes: keeping a declaration, and dating an amendment

## A declaration that lapsed

**Problem.** Replacing the endorsers of a cell's declaration, with nothing captured, turned a clone's readings from `tainted` to
`verified`. The rule asked for one endorsement by a key that was neither declared nor retired, so that stolen retired keys could not
make a declaration. Each member assembles its own copy, so `query` and the gateway could also disagree.

| Option | Consequence |
|---|---|
| Any `k + 1` past members suffice | Three discarded SD cards taint a cell's sensors from the past |
| Members endorse the claim again after a replacement | A recovery may leave no member that has the findings |
| An id that covers the endorsers | Up to seven records for one theft, and a captured station can add more |
| **Chosen:** the replacement lists the cell's records by id; any other needs `k + 1` unretired keys | The same fence as for testimony: between the revocation and the record, members refuse a new one that needs the retiring station |

Listing by id is not enough. A captured station can complete a genuine claim with a retired key and deliver that copy first, and the
registry then ignored the genuine copy as a duplicate. Removing void copies would have made the set depend on the order of arrival. So the copy
stays, but the registry reports its id as missing and lets an effective copy replace it. That one rule covers gossip, readers and verifiers.

A reader answers `pending` until `q` summaries name the declaration, as for a certificate. Declaring the endorsers no longer ends it.

## A time that the operator chose

**Problem.** An amendment applied from the time in an operator-signed activation. With that key alone, an exhibit's maker cut a total
from 114.64 to 3.25 m3, and `verify --records` accepted it. Stations refused old activations, but a verifier cannot see that.

| Option | Consequence |
|---|---|
| The record counts only if `q` summaries name it | One captured station gossips it to all |
| The operator proposes a time and collects `q` signatures | The operator can keep the last signature for a year |
| **Chosen:** each slot that holds such a record endorses a time ahead in every round | The rounds of the declarations, with `q` in place of `k + 1`. The operator's activation code is gone. A command takes about 10 s instead of 4 s |

One attestation names up to 256 records, since its signatures take 8 KB and `retire` writes one record for each sensor.

Slots that miss an attestation make another. My first rule took the earliest, but then a slot that was cut off just after it had assembled
one would retire verified readings on its return. The latest has the opposite fault: `q` stations that are captured years later could
move it. So the latest within one key period of the earliest applies. One case remains: if two captured members withhold their endorsements
while an honest one is down, they can keep the only attestation and reveal it late. That is atomic commit; closing it needs readers to
answer `pending` for readings that they have already shown as verified.

## Earlier records

A flag in the exhibit's version would let its maker choose the old rules. The rules follow the registry instead: they change with a root-signed
`migration`, which every summary names. Old exhibits have none and keep their meaning, and no verdict changes between the upgrade and `migrate`.
