# operator-18: the gateway never reported `key_online` or `anchor_missing`

**Found by** an independent tester (a model instance).

**How it showed.** `status` had both problems, and the metrics of the gateway on the same host had neither, so no alert could fire.

**Cause.** Only `status` called `assess_machine`.

**Fix.** The gateway calls it too, for its metrics, `/api/v1/health` and the dashboard.

**Test.** `metrics_have_the_problems_of_the_machine_and_no_pass_of_a_disabled_archive` in `crates/pastnet/tests/gateway/monitoring.rs`.

**Cost.** In a deployment with real hosts, every gateway without a timestamp authority is degraded, as `status` on its host already was.
