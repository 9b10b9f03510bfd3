# Why the remaining losses remain

Each loss in `known-issues/` that concerns sensors should need old firmware, exceed the fault budget, or be the trade-off of the window length. The budget of a cell is `k` captured and `f - 1` unavailable slots.

## Old firmware

| Issue | Why no station can prevent it |
|---|---|
| `forged-custody-receipts`, `old-firmware`, `small-radio-skips-samples`, `idle-sensor-after-replacements` | The sensor evicts, skips or withholds before any station can act. Each has its own entry |
| `old-firmware-corrupt-frame` | Its receipt quotes only the link tag, which only the origin can check, and in an outage the relay cannot reach that. A receipt after two equal copies would halve the rate at which such a sensor frees its buffer, and so skip samples in every outage |
| `first-reading-with-new-keys`, `old-spare-sensor` | [A thief sends the same blocks](bugs/bug-stations2-4-idle-sensor.md). Later firmware sends a key proof first |
| `sample-during-rekeying` | The sensor leaves the tags out, so no witness exists. [Pacing](paced-rekeying.md) prevents that after three or four lost members |

With five or more new members, no quorum can ack after `f - 1` messages. Successors would have to ack with inherited link keys, which was not built.

The test of `old-spare-sensor` ran the present firmware, and failed only because it demanded a seal of the key proof's closing block. That block has no value, and by design precedes every proof.

## Beyond the fault budget

**`recent-successors-lost`.** `n - k` members are lost for good, and with them the only record of when each sensor opened their messages. Take two runs. In one, the sensor opened the messages before the outage. In the other it was jammed
since before the replacements, its readings were certified with inherited secrets, and its thief opens the messages and writes the outage anew. The `k` survivors may be captured, and say the same in both. The seals differ only in their receive times:
a prompt one shows own keys at `k + 1` slots, of which one is honest, and so proves only the oldest message. A rule needs `k + 1` proved slots, so any that verifies the first run verifies the second.

**`declared-signers-void-readings`, `recovery-does-not-fence`, `clocks-ahead`, `retired-keys-set-sensor-clock`.** Their entries were checked again, and hold.

| Issue | Takes | Budget |
|---|---|---|
| [`declared-signers-void-readings`](bugs/bug-known-J10-declared-seal-signers.md) | `k + 1` declared stations: a seal has `q` signers, and `q - k = f` is at least `k + 1` | `k` |
| [`recovery-does-not-fence`](bugs/bug-known-L31-cut-off-members.md) | `q` members that are cut off and named as lost | `f - 1` |
| [`clocks-ahead`](bugs/bug-history-3-receive-times-in-the-future.md) | `q` clocks with one false time. It loses no reading | A wrong clock disagrees with a quorum |
| [`retired-keys-set-sensor-clock`](bugs/bug-sensors-16-retired-keys-set-the-clock.md) | The keys of `q` slots | `k` |

## The trade-off of the window length

`destroyed-sensor` and [`unheard-large-blocks`](retained-runs.md#what-stays): the witnesses of a reading travel in up to `L - 1` later blocks. With `L = 1` no reading that reaches a station lacks them.

## None of these

**`jam-during-key-proof`** was once labelled as beyond the fault budget, by counting a slot whose present keys a sensor lacks as unavailable. That is not the budget that the manual states.
In `jam-after-five-replacements` no station is faulty: five planned replacements follow each other during a jam, a second jam starts after a sensor's third rekey message, and 11 of its readings never verified. That now also takes [a lost ack](paced-rekeying.md#the-messages-with-their-ack).

The sensor has missed `f` or more replacements. Until `k + 1` members have answered its challenge, its time may come from retired keys, and
[tags for `f` new slots would let that time verify](bugs/bug-sensors-16-retired-keys-set-the-clock.md). With `n - k` new keys, until the successors have its key proof, every reading that it could make is one that a thief
could make later from the same messages. Either way the cell must refuse the reading in one of two runs that it cannot tell apart. The sensor cannot keep tagging with its old keys instead: it learns that more messages follow only after it has applied
one, and both sets take 128 more bytes for each slot.

The sensor itself can tell the two runs apart at its next ack. [Tags that wait for that ack](provisional-runs.md) were built and undone, because a thief sends them without it.
