# Tests that depended on timing

| Test | What happened | Change |
|---|---|---|
| `streamed_rows_show_a_declaration_within_a_page` | At a load average of 350 the stream had other indices than `query`. The test checked neither the status nor the as-of time, so the cause is not known. A 503 or an earlier as-of time would explain it | It starts from a 200 that is as of the replay's end, and compares the number of rows too. An independent tester (a model instance) proposed that time |
| The same test | It panicked if the gateway aborted the stream, which `docs/api.md` specifies for a lost quorum and for a client that stalls for 60 s. Pausing three stations for 10 s during the stream shows that. Four copies on each of two cores passed | The rows of an aborted stream must be a prefix with the right verdicts, and the abort needs one of those causes. The declaration is then withdrawn, and one of three streams must pass every earlier check. The first row must not be tainted |
| The same test | It waited for 50,000 `sealed_readings` at one station. That counts only readings that the station held before their seal, so pausing it for 25 s during the replay makes the wait time out. Eight copies on one core passed, and 44 further streams under such load had the rows of `query` | It waits until no station has an unsealed reading, and requires 50,000 rows of `query` |
| `gateway/recovery.rs` | It never failed. A reviewer saw that it compares verdicts next to the declared time, which depend on a `received_at` that may differ by 2 s | The declared reading follows the earlier ones by two clock tolerances. A second reviewer called that less strict |
| `interruptions.rs`, `gateway/recovery.rs` | They never failed. Retries after timeouts were added as a precaution | Undone: a second reviewer showed that they also repeat real failures |

## `testimony_that_the_cell_has_replaced_by_a_void_seal_verifies_nothing`

It failed once at a load of 150, and no log was kept. Its setup needed readings that seven members had testified for and only five sealed, and had three races with a seal interval of 20 s:

- It repeated the setup until no seal fell into it. Under load every attempt can outlast the interval.
- It took an unchanged count at one station for the absence of a seal. One that seven had signed could still be in flight, and no declaration of three voids that.
- It declared the stations once one member had the seal. Another could then still hand its certificates back.

Now a record sets the interval to a century before the first reading, and to 2 s after the two members are killed. Each other step waits for a condition. The final comparison is unchanged,
and the test now also waits until the gateway has shown the rows as verified.
