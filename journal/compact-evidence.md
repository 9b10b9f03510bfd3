# Compact evidence

## Problem

An exhibit had each signature with its 704-byte key proof, in base64, for every sensor and for every hourly summary. A decade of one hourly sensor took 630 MB. The archive held each
seal as one object, so a reader of one sensor fetched all 952: about 1.85 GB for a year.

## The exhibit

| Option | Bytes an hour, for a 15-minute meter in a full cell | Result |
|---|---|---|
| JSON, with a table of key proofs | About 1,400 | Rejected. Base64 alone takes a decade past 100 MB |
| Binary. The period keys of an epoch share one proof, and a summary's list of seals is a run of its page's leaves | 97 a signature, 320 of audit path, and about 55 of leaf and framing | Taken |
| The same, with only `q` signatures of each seal | About 930, or 82 MB a decade | Rejected, although only it meets the goal of 85 MB. Three declared signers void a seal with five signatures, and five one with seven |
| Half-aggregated Ed25519 | 32 fewer a signature | Rejected. It needs the batch equation, which accepts other signatures than a single verification, and which the Python verifier's library lacks |
| A signature for each week or month | About 400 | Rejected. It falls to a later capture, and proves a later time |

The encoding is lossless, also for forged key proofs, so the verdict rules, the mutation tests and the JSON form of pages in `exhibit.json` are unchanged.

The verifier had checked batches of 8 MiB of JSON behind a barrier. A month's page at 10 s expands to about 60 MB of readings and rows, so that would have needed over 1 GB. It now starts a task for
each page while the pending ones are estimated below 192 MiB.

## One proof for a month

An ordinary summary ends after 1 MiB of the station's work, because acks wait meanwhile. That is 220 hours of one sensor, so a month would have taken about 4,500 summaries of each member, and 685,000
reads of a segment's header. The lists of hashes are 22 MB from each member. Instead a station keeps the leaf hashes of 64 sensors between requests, lists its segments and its ledger again in the
last one, and sends one root for each sensor.

The first design had one entry for each sensor. An exhibit of three days would then have needed, and disclosed, the whole month. Falling back to the hourly checkpoints for partial months
cost up to 47 MB at the two ends of a year. The summary therefore has 32 entries for each sensor under one signature: the month and its days.

The second design recomputed all 32 entry hashes from the month's leaves. A reader of one day, such as the writer of the history table, then decoded 30 days, and one late reading voided the whole month. The
checkpoint now stores those hashes, which is 1 KB for each sensor.

## Packs

| Layout | Proof stored for each leaf | Read for each hour of one sensor |
|---|---|---|
| Each leaf with its audit path | 320 bytes, which is as much as the leaf at 10 s | 320 |
| The upper five levels once for each seal | About 160 | 1,120 |
| Joint paths of eight sensors | About 72 | About 576. Taken |

Putting the summaries into the pack was the first plan. Then a pack would have been the only copy of some evidence, and a new archive could not have done without hourly checkpoints.
A pack now only speeds up the step from a seal's name to its excerpt. It records each seal's size, because the audit adds signatures to a seal after declarations.

## Old time in `query` and `total`

| Option | Result |
|---|---|
| Fresh summaries from the stations, and excerpts from the archive | Rejected. Each member still opens 87,600 segments for a decade |
| Trust the month checkpoint, and compare digests of the lists of seals | Rejected. A pack cannot prove that a sensor has no leaf in a listed seal, and unsealed late readings are in no list |
| Use only runs of verified, consecutive indices, and ask the cell about the rest | Taken. It needs no trust in the archive, and no new request |

A sensor that skips an index more often than every six hours is read from the stations alone.

## A new archive

It took 11 times the seals' bytes: each seal once, again from up to six members for their signatures, again as the excerpts of its checkpoint, and five summaries. Signatures now have a request of their own,
and closed time gets only month checkpoints. The time after the last closed month, up to 37 days, still gets hourly ones, whose reads fetch the excerpts again.
