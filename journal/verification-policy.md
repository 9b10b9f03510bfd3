# Verification under a recipient's policy

## Problem

The observatory holds the root key and every station. Each forged exhibit in `crates/exhibit/tests/cases/insider/` is accepted without a policy: another history, a voided or omitted hour,
an omitted device or declaration, a backdated rating. A cosigned log fixes what existed when. The question was which rules turn that into verdicts, with an insider who can also append anything to the log.

## The proof in an exhibit

| Option | Result |
|---|---|
| An audit path and a tree head for each entry | 87,600 paths of 22 hashes are 62 MB for a decade, and as many heads 60 MB more (computed) |
| Joint paths under each day's head | Each head needs its own path to the root. An entry is proved under one head only, so a cosigner that was down that day loses it |
| **One sparse tree, cut at each head's size** | Every later head covers every earlier entry, at no further cost. The check is a stack of subtree roots, in 25 lines |

One head a day makes a time up to a day too late, which fails a strict policy on a short exhibit. The interval is therefore 1/128 of the exhibit's span, and at most a day.
The maker does not know the policy, so it keeps a head for each set of cosigners, and reads on until every present cosigner has covered an entry. Without that, a district that adds its own
cosigner in year three would get no proof of year one.

## Readings

The first plan was to run the verdict function again on the timely evidence. That doubles the cost, needs leaves filtered by reading, and is wrong: a reading of today with an old index is logged in time,
and refutes a whole month. The rule is now local to each reading, and a conflict never stands against a reading that was logged in time.

An entry does not cover a seal's signatures. Exchanging them for declared or expired ones voided an hour without any new entry, so signatures count only from key periods before the deadline.
Two further frauds need preparation within the delay: a seal with two leaves of one sensor, and an entry with false sensors or times. Both make the seal unlogged.

An entry's time range can overlap an exhibit's although the sensor's leaf does not. The proof then has that leaf. With one range for a whole seal, one sensor's three-day backlog would have
disclosed three days of every other sensor, and made their exhibits look incomplete, so an entry has groups of sensors.

## Records

"Cosigned within the delay of its issue time" is not enough. An honestly dated definition of a cell, the parameters or a device, a correction of its site or variable, and a revocation all rewrite the past.
Each of those therefore claims the time that it defines. Declarations, ratings and annotations do not, and are listed instead, with the time of their attestation if that is later.

The first rule listed the fields that hide a device, and accepted a corrected unit as it does a rating. On a real deployment, `l/s` to `m3/s` then multiplied a total by 1,000 with exit code 0.
The rule now lists what may change, which is only a position. Its cost is that an honest correction after the delay fails every exhibit that starts before it.

A late record would have failed every later exhibit of its cell, for good, after one long outage of the cosigners. It is harmless if it was cosigned before the exhibit starts, so that is allowed.
The same outage also failed exhibits of earlier times, over an operator key that had signed nothing. A date after the exhibit's end now matters only for a declaration or series record about its time.

The log has no names. A device of today with the disputed site's name gave an exhibit of last July with no rows and nothing missing. A site must now have existed in the period.

## The last hour

| Option | Result |
|---|---|
| Wait for the cosigners | A cosigner could stop exhibits |
| Accept rows that are still within the delay | The same exhibit passes today and fails next week, and a fresh forgery passes |
| **Exit code 3, with the rows' times** | The maker ends the range earlier, or repeats the exhibit |

## Measurements

`add_long_case` with 3,650 days: one hourly meter, 87,600 seals, and a log of 4.5 million entries (252 MB) with hourly tree heads. The proof has 29.4 MB, or 336 bytes a seal, beside 48 MB of evidence.
Its seals have one sensor, so a real entry is a few bytes longer. These are three runs each of a development build, on 12 cores of a machine with a load of 150:

| Options | CPU time | Memory |
|---|---|---|
| None | 40 to 41 s | 195 MB |
| `--policy` | 42 to 44 s | 318 MB |
| `--policy --log` | 43 to 48 s | 309 MB |
