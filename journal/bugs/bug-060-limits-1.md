# One member that kept requests open stopped the archive of every cell, and its own replacement

- **Found by** an independent tester of 0.6.0 (a model instance), with a mock member that sends only progress frames. The archive got 1 of a healthy cell's 24 seals, and `replace-station` never ended.
- **Cause.** Any byte reset a request's only timeout. About ten callers awaited all members with `join_all`, and the archiver started no cell's pass before the slowest had ended.
- **Fix.** `collect_responses` in `crates/client/src/quorum.rs` is the one rule: continue at a quorum, and give the others as long again. The archiver, `restore`, the replacement's checks, the key periods, the kept signatures and
  the fencing use it. Each cell has its own pass and its own work on months. A download or a request for signatures passes its turn to the next member after 20 s or 2 s. The transport ends a request whose connection
  carries under 1 KiB in two minutes, and a status request has 30 s.
- **Options that lost.** A deadline of 15 s for each request, the tester's trial, fails a 4 MiB chunk on a narrow link. Asking all members for signatures at once multiplies their bytes by up to seven.
- **A trap.** A status request that times out must not count as a dead station: its spool would be discarded. The replacement now refuses until the station is declared.
- **Cost.** Beside such a member a pass waits 2 s in each listing and 10 s for signatures; a silently dead member cost 10 s in each before. An honest member that is over twice as slow as the quorum is left out of that pass.
  Its signature is then not merged into that seal's archived copy.
- **Not done.** `collect_final_lists` keeps its own loop, which already continued at a quorum. The archiver still shares the gateway's connections.
- **Tests.** `tests/checks/fixed-bugs.sh` runs the tester's case, extended to the captured member's own cell. `member_that_answers_nothing_does_not_delay_the_replacement_of_another` and
  `member_that_runs_but_does_not_report_its_spool_is_not_revoked` failed with the timeout and the early end removed. `progress_frames_do_not_keep_a_request_alive_but_a_slow_response_does` tests new code only.
