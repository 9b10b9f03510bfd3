# Model check of one cell

**Problem.** The simulator samples schedules. The quorum arguments (two certificates share an honest slot; a verified
reading stays visible; catch-up restores vouches) needed every interleaving at the smallest size, `f = 2`, `k = 1`.

**First attempt.** One model with readings and a registry record together. It was stopped by a counterexample after 15.4 million
states, with the space far from exhausted. The two subjects do not interact, so they are now checked separately: 19,671,680 states
for readings (35 s on 8 busy threads) and 4,114 for the record.

**The counterexample was real, and is a limit rather than a bug.** Notary 0 lists a certificate to a reader, loses its disk, and
catches up, all while that read is still open. Only afterwards does a second honest notary obtain the certificate and answer the
same read. With the hostile slot that makes `q` listings, but one honest holder remains, and a later quorum can avoid it. The
comment in the model already named this case and the code did not exclude it. It is the same as a vouch that no honest peer can
restore: the notary counts as one of the `k`. A reader abandons a page after a few seconds, so the disk loss, the restart and the
whole catch-up must fit into that time, in a cell that also has `k` hostile slots.

**Each rule is needed.** The check fails, as it must, with `q = 2`, without the conflict rule, without catch-up, with catch-up from
`q - 1` peers after a disk loss, and with a certificate that counts on one listing.
