# A relay with under 64 MiB free spooled nothing

- **Found by** a simulated scenario.
- **Symptom.** With seven such disks, eight sensors skipped 3,203 samples in eight minutes.
- **Cause.** The spool's share was of the space above the 64 MiB at which a member stops acking. So it was zero exactly when the cell needed it.
- **Fix.** The share is of that space or of half the margin, whichever is more: by default a quarter of the free space, up to 16 MiB.
- **Cost.** A member with a spool acks down to 48 MiB of free space ([why](spool-keeps-members-full.md)). 16 MiB last 400 sensors for minutes at the full rate; then they thin. A disk without any free space still stores nothing.
- **Not chosen.** A share of all free space: the spools of an outage would then stop the acks of members with up to 128 MiB free, and could never drain.
- **Test.** `disk_that_is_too_full_for_acks_still_takes_frames`, and the scenario `crates/sim/tests/regressions/all-disks-nearly-full.toml`.
