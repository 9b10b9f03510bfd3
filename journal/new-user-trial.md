# The manual, and a trial as a new user

## Shortening the manual

The pages under `docs/` had 49,900 words. Much of that restated the code: every timer of the sensor, every queue of the relay, the fields of
each backhaul message, and the comment of each scenario key. Those copies had to change with each tuning commit, and hid the few rules that an
operator or a second implementation needs. They were removed, and the pages name the source files.

The target for the 20 guides and specifications outside the gateway, exhibits and performance, with the earlier releases' changelog, was 25,000
words. They went from 37,400 to 28,300. The rest is the evidence, verdict and radio specifications, the threat model's limits and the upgrade
steps, which stand nowhere else. Shorter sentences would have made them dense again.

## The trial

A language model followed the README and the guides on one x86-64 machine, from a fresh clone of 22d0659, and from a later one for the ratings.
It had just edited those guides, so it was no true newcomer. No person took part.

| Path | Result |
|---|---|
| `cargo run --release -- demo` | Works. The build took 4.4 minutes with 6 jobs on a loaded machine, and the demo 34 s |
| The README's cluster, installed from the path | Works; the exhibit is accepted |
| Installed from a `file://` git URL | The demo works |
| The amd64 package, extracted; seven exported bundles on loopback addresses | 100 of 100 readings verified |
| Every shell block of `operations.md` | Works, in 95 s |
| Queries, pandas, DuckDB and the SensorThings examples | Work |
| Exhibits as a directory and a ZIP file, with later records, under both verifiers | The same exit codes |
| An exhibit from a directory archive, and a station started from a copy of it | Work |
| `ratings.md`, with dates that cover the readings | Works once a time zone is set |
| `tests/checks/firmware.sh`, the LoRa plan, the example scenario and `disk-loss.toml` | Pass, with the footprint and channel load that the pages state |

| Fault found | Kind |
|---|---|
| The README omitted that the root key's holder can fabricate a history, and promised that a cell declares every clone | Contradicted the threat model |
| The README gave at most 420 backhaul bytes per reading, and `performance.md` 458 | Stale figure |
| For a range in the future, `total` said that the readings are known until that range's start | Wrong message |
| `exhibits.md` began with `pastnet-verify`, which the README's installation does not provide | Guide |
| `ratings.md` began with plain dates, which a new deployment refuses | Guide |
| The Python verifier named a sensor by its internal number | Message |

Not tried: `apt install`, systemd, the arm64 package, WireGuard, S3, a timestamp authority, the dashboard in a browser, and `cargo test --workspace`.

## The trial of the guide for 0.6.0

A model with only the README and the guide acted as a new operator, with a release build of the code before 0.6.0's last changes. It could also read the program's own
output, `--help` included. No person took part. It invented a basin of 21 stations and 200 sensors with coordinates: 120 stage gauges and 80 totalizing meters.

| Task | Result |
|---|---|
| Provision from CSV files, start, run the fleet | Works. The id column `Serial` needed `--id-column`, as the error said |
| A rating from a table, and one from a formula; totals of a rate and of a counter with a rollover and a dropout | Work |
| Declare a stolen sensor that goes on transmitting, and replace it | Works. `verify --records` names the changed rows and total of the earlier exhibit |
| Delete a station under load, and replace it | Works. All readings of the other sensors verified |
| An exhibit as a ZIP file, under `--policy` and `--log`, with a real `litewitness` and a limited token | Accepted |

The specification was never needed. `--help` was, for the columns of the tables and for the unit of `peak_flow`.

| Fault of the guide | Now |
|---|---|
| It did not list the columns of the tables, or say that a sample period is final | `provision.md` does |
| Cosigners appeared only under further tasks, although they must precede the first reading | `provision.md` says so |
| Three pages said to restart the gateway, or to edit a `gateway.toml` that does not exist. None said how | `run.md` has the steps |
| It named problems, such as `time_unconfirmed`, by names that only `status --json` prints | `run.md` says so |
| It did not say that `init` creates an operator key, or that a simulated sensor's first run needs the authority key | `keys.md` does |
| It did not say that a declaration also makes the last earlier readings `unverifiable` | `stolen-sensor.md` does |
| Its counter was replayed within 6 ms, so the maximum flow that it recommends made the total 0 | `totals.md` warns of that |
| `verify --from` refuses the plain date that `exhibit --from` takes | `exhibit.md` says so |
| `opposing-party.md` called a backdated rating refused, and a new rating about the past accepted. It omitted `PASTNET_TOKEN` | Rewritten, with an example for each cause |

| Fault of the product at that time | Kind |
|---|---|
| A stolen sensor's tainted readings shortened the listed gap of its replacement. Coverage and total were right | Misleading output |
| The report called the total of a rate its upper bound, at a coverage of 11% | Misleading output |
| No command restarts the gateway alone | Missing option |
| `verify --records` advised the `records` command whose output it had been given | Message |

Not tried: real hosts, S3, a timestamp authority, a browser, the recovery of a cell, and a range that spans more than a few minutes.

## Rewriting the reference pages

The same model then rewrote `docs/spec/` and `docs/internals/`. A sentence with stacked conditions became a table or a list, most rules got an example, and the rules for earlier
exhibits, firmware, archives and data moved to pages of their own. The pages grew, because a named case with an example takes more words than a clause.

The examples of exit code 3, of the policy and of the verdicts were checked by reading the Python verifier. Those of `replay`, of superseded ratings, of local times, of the plan and of the API's
selection were run. The others follow from the earlier text or from the code, and no test runs them.

Version 1 of the registry's records stays in `evidence-format.md`, because a new exhibit of an old deployment has such records and encloses only that page.
