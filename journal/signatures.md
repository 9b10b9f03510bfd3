# Forward-secure signatures

**Problem.** A station needs a key for each hour of at least 25 years under one public value. Provisioning 1,000
stations must take seconds, and a sensor-year has 8,760 seals with 5 to 7 signatures each, all in different periods.

| Option | Key generation | Ed25519 checks for each signature | Key proof |
|---|---|---|---|
| One Merkle tree of 2^18 keys (estimated) | 5 s or more | 1 | 608 bytes |
| Three levels of Ed25519 certificates (estimated) | 3 ms | 2, since the last certificate is new every hour | about 300 bytes |
| **Chosen:** 512 epoch keys, each signing a tree of 512 period keys | 17 to 27 ms, measured | 1, with the epoch signature cached for 21 days | 704 bytes |

The proof is large, but it is constant within a period, so messages carry it once and a seal's five copies are
shared by all the sensors of a cell.

## Batch verification

Profiling a sensor-year query showed 60% of its CPU time in 52,560 single verifications.
`measure_evidence`, one thread, three runs:

| Method | 8,760 seals of 6 signatures, with leaves and proofs |
|---|---|
| Single, strict | 2.9 to 3.2 s |
| Batches of 64, with a single check of each batch that fails | 1.7 to 2.0 s |

The batch equation accepts no forgery, but it is not the same predicate: the holder of a key can add a small-order
component so that a signature passes in some batches and fails alone. A captured notary could then plant a
signature that makes two verifiers disagree about an exhibit. So `SignatureVerifier::with_batch_equation` is used
only by queries that keep no evidence. Stations, the archive and exhibits verify singly. That was [not enough](bugs/bug-known-J35-batch-verification.md), and the batch equation is gone.
