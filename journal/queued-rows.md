# An offline addition is not signed

**Problem.** `add --offline` signed a number, a cell, a key epoch and an installation time, none of which it could know. `publish` then repaired each: it
[dated the device again](bugs/bug-known-J27-queued-device-blanked-total.md), took over an earlier definition that differed only in its time, and signed again after a recovery or a wrong clock.
Two definitions of one number [contradicted each other](bugs/bug-records8-2-redated-device-contradicts-itself.md), and nothing could be repaired while stations were queued, because their bundles held the definition.

**Design.** The command stores the table's rows. `publish` signs them when no station is queued and their cells have a quorum, and empties the queue in the same transaction. An online `add` with new stations
queues its sensors too, because their hosts can take days. The plan and the radio check use definitions that are signed in memory and dropped.

| Option | Why not |
|---|---|
| Queue every `add` as rows | One path, but the usual command would refresh the cells twice more and plan three times |
| Queue stations unsigned too | Their keys are the purpose of the offline command: the bundles are exported before `publish`. A [confirmation](confirmations.md) decides between two definitions of a cell |
| Keep the command line and the file, and run it again | The file can change or be gone, and its errors would appear days later |

**Wrong guess.** I expected all signing again to go. Two online commands can still race for a number, and a cell attests a record whole. So a record that has lost one number is signed again
without it, with equal definitions, and the displaced sensor becomes a row. Every other definition is retried byte for byte.

**What remains.** An `add` that loses its quorum between its check and its write leaves a signed device. Its service [starts at its attestation](confirmations.md).
