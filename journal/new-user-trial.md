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
