# Queries took minutes under a tenfold load on narrow links

- **Found by** the simulator, in `tests/known_bugs/limits/queries-in-overload.toml`.
- **Cause.** Saves and their packet headers filled the links, because each relay shed too late and readmitted too fast. Reads got only what was left.
- **Fix.** The changes of [overload queues](../overload-queues.md). A point query's p99 fell from 152 s to 42 s, and is 32 s on a second seed. It was not measured on real processes.
- **Test.** That scenario, as a fixed case.
- **Open.** Firmware up to 0.5.0 skipped samples under that load, which was not measured again.
