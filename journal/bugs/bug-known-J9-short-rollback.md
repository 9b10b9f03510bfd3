# A short rollback with a power loss went unnoticed

**Found by** reading the catch-up code (`fault-testing.md`), and documented as a limit. An independent tester (a model instance) reproduced it on real processes.

**Symptom.** Three disks were rolled back by under a second and lost power. They served as intact, and `query` printed `verified` rows after an
acknowledged declaration. Two of the three stood for captured members, so one such disk suffices.

**Cause.** The high-water mark was written after each commit, but synced only once per testimony interval.

**Fix.** A commit syncs the log, then the mark, and only then releases shares, testimony or a response. Two more paths lost a confirmed write unnoticed:

- A crash between the two syncs leaves records beyond the mark. The next process confirmed them as duplicates, without a commit. It now raises and
  syncs the marks when it opens its logs.
- An empty disk counted its records from 0 again, which lowered the mark. A backup of the earlier, longer log then passed as intact.
  [A log](bug-history-1-remounted-disk.md) that is shorter than its mark now continues 2^32 above it.

**Why the rules for stale disks still hold.** They are unchanged: a disk is stale if its log is damaged or shorter than its mark. What changed is that
at every moment `confirmed records <= durable mark <= durable log`, and that no mark decreases.

- By the left inequality, a log that lacks a confirmed record is shorter than its mark, and so stale.
- By the right one, a power loss alone makes no disk stale, so a cell that loses all power at once recovers with `q` stations as before.

The mark is one sector, which is written whole or not at all. A rollback of `keys/` together with `data/` stays undetectable to the station itself.

| Rejected | Why |
|---|---|
| Treat every start after a power loss as stale | A stale disk needs `q` intact peers, so a cell that loses all power would never recover |
| Let such stations count each other as intact | Five stations after a common power loss look exactly like two captured ones, one rolled back and two that missed the write |
| Sync both files at once, or reserve sequences ahead | The mark can then be ahead of the log after a plain power loss |

**Tests.** `crates/notary/tests/sealing/stale_disks.rs`. The tester's script imitated the power loss by putting back an earlier `marks.recent`, which now
undoes a completed sync. A copy that records the file at each `fdatasync` and puts back the last such state fails on 0.4.0 and passes now.

**Cost.** Two syncs per commit instead of one, in sequence, so an ack waits for one more. The formats are unchanged.
