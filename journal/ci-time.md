# The time of the checks

`.ci/run` took 37 minutes on 32 cores, although its work is about 10 minutes of all cores. Most of it waited.

| Cause | Measured | Change |
|---|---|---|
| `cargo test` runs one program after another | The longest tests of the 70 programs add up to 29 minutes, on a loaded machine | `cargo nextest`, which runs all programs at once |
| Six checks ran at once, and most of them sleep | | All start as soon as the release build exists. Those that need none start before it |
| The four histories of `outputs.sh` ran in turn | 26 minutes; now 6 | `pytest-xdist` |
| `install.sh` compiled the dependencies again | | It starts from a copy of the release build |
| `cargo run --package` resolves other features, and so rebuilds | | `build_example` builds with those of the workspace |
| 23 cases could not fail, and took up to 23 minutes | | `.ci/extended` runs them, and fails if their setup does |

The longest chain is now the release build, then `second-verifier.sh` or the ten-minute wait in `captured-stations.sh`, and then `narrow-links.sh`, which runs alone.

## Wrong guesses

- That `dashboard-lint.sh` needs no build. It generates its types from the program's OpenAPI document.
- That more load would make the cluster tests fail. At a load average of 300, one test of 1,474 failed, for another reason, and one check: `outputs.sh` did not wait for a killed process to end.
- That the 0.5.0 fixture passed, because the other four had. `upgrade.sh` counted its derived rows as readings.

The upgrade fixtures have fixed addresses, so two runs of `upgrade.sh` on one machine collide.

## A test whose setup could fail unseen

`test_cloned_sensor_has_a_link_a_warning_and_a_remedy` failed in one of three runs, with no conflicting reading on any station. It gave `replay` 5 s and ignored its result.
The second copy of a sensor saves its readings after 4.1 to 6.0 s, on 0.5.0 as well (440 trials on an otherwise busy machine). Presumably its first request equals the other copy's, and it waits for the retry.
With 5 s, 2 of 80 second copies took no reading, and so made no fork. With 60 s, all of 600 forks were declared. The test now uses the default timeout, and asserts that both copies saved their readings.
