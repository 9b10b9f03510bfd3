# A recovery made every earlier period unprovable

**Found by** an independent tester (a model instance).

**Symptom.** After `recover-cell`, an exhibit from the archive exited with 3 for a period that it had proved complete.

**Cause.** The verifiers doubted every range before the recovery, whoever had signed its summaries. The recovery also retired the keys of the last hour's checkpoints.

**Fix.** In an exhibit of format 5, a recovery does not affect a page whose summaries are all from before it: by a station that held its slot no later than the lost or surviving member,
with a key that is not retired. Those are a quorum of the cell that acked the readings. The recovery lists the digests of the lost stations' last archived summaries, as it lists their seals,
and the gateway does not repeat those checkpoints.

**Tests.** The four exhibits of `crates/exhibit/tests/cases/recovery.rs`, in both verifiers.

**What remains.** The new cell's summaries prove no earlier completeness, so such an exhibit needs `--archive`. A recovery of an earlier release listed no summary, so its last hour stays unproven.
So does a time whose checkpoint is repeated for a later seal.

**Cost.** `recover-cell` reads the checkpoints of the last two hours, and its record has 66 more bytes for each summary.
