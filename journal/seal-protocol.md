# Seal protocol

**Problem.** With `k` captured slots, sealing needs every honest notary. Anything that lets one of them be talked into refusing stops
it, and anything that they all accept can fragment it. Both fill memory or disk.

## The proposal

| Option | Backhaul per reading and peer | Drawback |
|---|---|---|
| Index ranges and the root; each signer rebuilds the leaves (not built) | near 0 | One differing `received_at` changes the root, and nobody can tell which |
| **Chosen:** the compressed segment | about 1 byte, against about 100 for saving and testimony | Each signer decodes and re-encodes, about 80 ns a reading |

Storing the proposer's bytes would save the encoding, but lets it pad files that are kept for ten years.

## Differing receive times

Requiring equal times looked natural. But a captured slot can sign an earlier time for one reading and show it to one signer just
before each proposal, which blocks every seal. So a signer accepts a later time and keeps its certificate for a second seal. That
alone lets a proposer inflate every time, so half must be exact. A reading's time can fall only `k` times, which bounds the attack.

The second seal needs signers that have already pruned the reading. We first planned an objection round, in which the proposer drops
disputed readings, but captured slots could object forever and the readings would never leave memory. Signers now fetch the
certificates from the proposer, through the path that readers use for write-backs.

## Answers that outlive their proposal

In seeds 67510 and 94476 a station that had been captured held 83 and 60 certificates that were earlier than their seals. Its answers to
the signers had 78 to 104 KB each, since every excerpt repeated its key proof, and took 15 to 19 s on `narrow`. A proposal lasts 12 s at
the shortest interval, and the answer was dropped with it, so all attempts failed alike. A longer lifetime would only move the limit. The
request now belongs to the peer, and its answer is stored whenever it arrives. The answer is also an `EvidenceBundle` now. The two changes
were not measured apart.

## Locks

Signing one proposal at a time would prevent overlapping seals, but a captured proposer could lock different signers on different
proposals. Overlap costs only space, so there are no locks.

## Found by tests and review

- An interval's turns first ended when a seal took more readings than it left. With 5 s intervals, testimony arrives in the same tick
  as the seal, and 66 intervals gave 78 to 80 seals. Applying the signers' acceptance rule when the seal is stored
  still gave 70 to 76, because that testimony had arrived by then. Keeping the result of the check itself gives 65.
- A notary that copied a year of seals to an empty disk peaked at 69 MB: each seal left open windows, which are evaluated only after
  catch-up. Pruning now drops them, and the peak is 17 MB. The copy took 69 and 140 s in two runs on a loaded machine.
- A proposal was decoded without a limit once it had `q` signatures. A captured slot could replay a sealed statement over a body that
  is costly to decode. All decoding now shares one allowance per slot.
- Restoring a cell failed for every seal of the present key period, because the recovery record listed no roots when no member
  survived. `recover-cell` now reads them from the archive.
- Copying archived files into data directories was the first plan for `restore`. It needs shell access and stopped stations, and
  races with catch-up. Seals authenticate themselves, so running stations take them from any reader.

## Memory and restart time before release 0.3

`benchmarks/sealing.sh` runs one cell at 950 readings/s for 66 seal intervals of 5 s. These are one station's peaks.

| Seals so far | 21 | 32 | 43 | 54 | 65 |
|---|---|---|---|---|---|
| Resident MB, all notaries up | 23.7 | 23.8 | 23.8 | 24.3 | 24.3 |
| Unsealed MB on disk | 4.4 | 4.4 | 4.0 | 4.1 | 4.4 |
| Resident MB, one notary absent | 24.0 | 24.0 | 23.8 | 23.6 | 23.7 |
| Unsealed MB on disk | 3.5 | 3.6 | 3.7 | 3.6 | 3.6 |

`benchmarks/history.sh DAYS` measures a generated history, here on an idle 32-core AMD EPYC machine, three times each.

| History | Restart of all seven stations | A station's peak memory while serving an exhibit |
|---|---|---|
| One year | 0.30 to 0.33 s | 22 to 24 MB |
| Ten years | 0.34 s | 23 to 24 MB |

The history is written by the production encoder, signing keys and store on a virtual clock, without running the save and seal
protocols. Each segment has 1,000 leaves, of which four have 360 readings and the others one.

## Kept certificates that are later than a seal

A kept certificate can become later than the seal when a signer is replaced or declared, and a notary with a damaged segment can accept a
later one. No peer would sign either, so a proposer first drops every certificate that is no earlier than a stored seal.

## What a captured slot can try

| Attempt | Result |
|---|---|
| Propose an uncertified reading or an earlier time | No honest notary signs |
| Propose later times | Refused unless half of the times are exact. The earlier certificates are kept and sealed next |
| Propose a small part | Refused unless it has 3/4 of the signer's readings that are past the selection delay, and 1/4 of all that the signer would select. A proposal near a size limit, or with 150,000 readings of a backlog, is exempt |
| Propose out of turn, or after the interval's seal | Not decoded, unless the signer holds 300,000 unsealed readings |
| Pad the file or forge its index | Each notary stores its own encoding of the leaves |
| Never propose or sign | The next slot proposes after the timeout; `q` honest slots suffice |
| Give signatures to one notary only | That notary announces the seal, and the others fetch it |
| Send heartbeats but no testimony | Readings are sealed after the selection delay |
| Mark a sensor as forked | Refused unless the signer has seen the fork, or `k + 1` slots have signed |
| List or announce segments that do not exist | Only that peer's queue waits |
