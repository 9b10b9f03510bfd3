# Retained runs

## Problem

Firmware 0.5 had one queue of blocks for two jobs: to keep readings until their ack, and to feed the relays' spools in a backhaul outage. The second job needs eviction,
and eviction on one station's word let a captured relay delete 202 readings. Authenticating the receipts brought seven more bugs, and never evicting skipped 23% of the samples of a
45-minute outage. A block also took 21.7 bytes, 18.7 of them witnesses, so a jam cost samples after 21 minutes.

## Design

The two jobs now have two stores. Every reading that a jam would keep joins a *run*, which has its own witness for each slot. The queue is only the fast path. Which readings join a run
depends on acks and on the time alone, so the argument for "no receipt costs more than a jam" is that the code which decides has no access to a receipt.

| Option | Result |
|---|---|
| Start runs when an outage is detected | The up to 30 streamed blocks before it would have to stay as blocks: 700 of 2,600 bytes, and a queue with a hole |
| Fold evicted blocks into a run by XOR of their witnesses | The slots' windows are staggered, so runs overlap. Thinned samples still need their own tags, so two mechanisms |
| **Add every reading to a run, and release it when its blocks are acked** | One rule. It costs one or two short runs of state in normal service, and no hash, because both witnesses use the same tags |
| Give every sample of an outage an index, with or without receipts | The retained set is then trivially the same. But a nightly jam leaves 26 holes, and a sensor may have 4,096 in 180 days |
| **Skip without an index unless receipts arrive** | A run spends the bits for omitted indices either way |

Measured with `tests/state_machine/retention.rs`, at 10 s, as the worst of three phases of the ack cycle:

| Values | Radio | Every sample for | Longest gap in 72 hours |
|---|---|---|---|
| Firmware 0.5, any | Any | 21 minutes | It stops after 14 hours |
| A slow rise with noise of 2 units | 1,200 bytes | 4 h 34 min | 30 minutes |
| The same | 51 bytes | 1 h 45 min | 30 minutes |
| Random 2-byte values | 1,200 bytes | 68 minutes | 30 minutes |
| Three slow channels | 1,200 bytes | 22 minutes | 54 minutes |

The slow values are synthetic. A 51-byte radio gets runs of four fragments, because longer ones rarely arrive whole. Several channels use differences of bytes, and could gain from differences of values.

## Wrong guesses

- The first index of a run was a varint. Forged receipts make indices larger, which changed a run's size by a byte, and so the samples that a three-channel sensor kept. It now has 4 bytes.
- Thinned readings are smaller than their estimate, so the sensor returned to the full rate in bursts. Each burst cost two changes of the interval, and the last gap was 60 minutes. It now keeps thinning until an ack.
- Spending three quarters of the runs on a 20-minute jam left a 1 s sensor gaps of 70 minutes. Spending nothing made one with three channels thin 2 s into an outage, before its first receipt,
  where 0.5.0 skipped no sample. It now spends half.

## Blocks that no station has heard

A retained reading first evicted the oldest block, whatever it was. After spooling had outlasted the full rate, a day of silence thus evicted the ten unretained readings that no station had heard,
and with them the witnesses of two spooled ones. On a 51-byte radio with 30% loss, the same happened to single readings.

| Option | Result |
|---|---|
| Take no unretained reading until the previous one has a receipt | Rejected on paper: the first unheard block already holds witnesses of heard ones |
| Stop the queue until it has drained | Rejected on paper: a tamper reading must still enter it |
| **Leave the retained reading out of the queue** | A gap takes 12 bytes, however many readings it stands for. The run delivers them |

Retention still comes first, so it depends on no receipt. If the runs grow into the unheard blocks, the newest of those go, and a jam would not have taken them. The runs never claim a sixth of the buffer,
which is 19 blocks of one channel.

Three wrong guesses, all found by `scenarios/idle-holes.toml`:

- Taking an unretained reading only if all unheard blocks fit in that sixth lost nothing, but skipped 107 of 29,917 samples of eight-channel sensors at 40% loss.
- Leaving space for the next retained readings on every radio skipped 4 of those samples, and space for one block 1. Only a small radio leaves it now.
- A gap after streamed blocks left them without the request that covers them, so the sensor sent nothing more.

## At the notary

A side table of runs would have needed its own log record, checkpoint, repair and catch-up. A run is instead the witnesses of one of its readings, the carrier, and all of those treat it as a block.
They drop a block once its reading is certified, and the last readings of a run usually also arrive as blocks. The carrier is therefore the first uncertified reading, and it moves.

A run of junk with distant indices costs up to 500,000 hashes for one new row, so each source has a budget per second. A substitute origin drops runs, which their sensor still has.

A captured origin could get a genuine run acked behind hours of its own forgeries. No order of the queue prevents that, because the forger can match any key of the order. A slot therefore checks a run before
it returns a share, within the budget of that frame's origin. Without the budget the sensor gets no ack, and tries another origin. A slot's repairs have their own budget and their own limit of detached runs, because an honest
slot passes on forgeries only as repairs. A dropped repair is requested again.

## Receipts

A receipt needs no key any more, but it must not be for corrupt bytes or mixed fragments. In version 3 it quotes the link tag XOR the digest, in the same 9 bytes. The sensor uses version 3
only for 15 requests after a receipt, so it falls back to version 2 beside a relay of 0.5.0. Only runs then wait for the upgrade.

## Key proofs

The proof of new keys is a run of one closing block, in place of `2 L - 1` blocks that needed space in the queue. The unproved slots are stored. With new keys for `n - k` slots, no reading can verify
before the proof, so the sensor waits for its ack without a timeout. A jam that starts within that round trip therefore skips samples, which would have had no proof. With fewer new keys the other
`k + 1` slots can testify first, and the wait ends after 30 s. That leaves a loss if one of those slots is also captured or down for good.

A running sensor lost a sample between its third rekey message and the next ack, when three slots get no tags. It now takes that sample late. After eight timeouts it samples again
without a proof, because its values may still be of use.

## What stays

- With large blocks, unless [the radio is small](bugs/unheard-large-blocks.md), the runs can still evict the newest unheard blocks, which strands the `L - 1` readings before them. At the time of a sample, the sensor cannot tell a few lost
  frames from the start of a day's silence. Taking the sample risks this, and refusing it skips samples beside honest relays, as measured above. With `L = 1` nothing is stranded.
- An index can be reported as acked twice, if its block lay between two gaps.
- A reading that is not retained can be acked as a block after its predecessor was evicted for a forged receipt. It then has no proof. A jam would not have taken it.
- A state of earlier firmware with unacked blocks evicts nothing until they are acked, so an outage during that upgrade skips samples.
- No block reports which indices were dropped. They show as missing indices between verified readings.
