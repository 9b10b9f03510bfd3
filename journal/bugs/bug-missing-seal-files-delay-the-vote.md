# A member that had lost its seal files voted only after it had copied all of them

- **Found by** the promise recorder: 185 s for 240 seals on field links, against 15 to 25 s for an empty disk.
- **Cause.** Its log and its catalog were intact, so it had no horizon, and its catch-up required every seal that a peer listed and it could not read.
- **Fix.** An old seal that the catalog lists and the ledger has applied is left to the repair of damaged segments, and reads that need it fail until then. The last hour's seals, and those
  that the replay could not apply, are still required. Old repairs wait for the catch-up, and at most 64 are queued for a peer, so that they starve no pass and no announced seal.
- **Rejected.** Marking the disk stale, which gives it a horizon: a cell in which six members lose their files could then not recover from the seventh.
- **Test.** `intact_disk_votes_before_it_has_repaired_its_old_seals`.
- **Not explained.** The recorder's member received eight times the seals' bytes. On loopback the same fault took 1,238,358 bytes for 1,208,515 of seals, before the fix.
