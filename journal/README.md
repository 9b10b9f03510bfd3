# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. A file describes its own time, and [the manual](../README.md#manual) describes the present.
[bugs/](bugs) has a file for each bug that was traced; their links can be outdated.

## Sensors and radio

- [Hash and MAC primitive](hash-primitive.md)
- [Witness layout: deferred witnesses against a tag per notary](witness-layout.md)
- [The sensor's state, frames and clock](sensor-state.md)
- [Cumulative acks, gap reports and repetition](cumulative-acks.md)
- [Shorter windows, and double windows in an outage](shorter-windows.md)
- [The option that strands no reading](window-of-one.md)
- [A reading stayed pending in a double window](double-window-repair.md)
- [Retained runs](retained-runs.md)
- [Values are private on the air](private-values.md)
- [Withheld and lost replies](withheld-and-lost-replies.md)
- [Ranges that never got their ack](unacked-ranges.md)
- [One copy of a broadcast frame on the backhaul](broadcast-reception.md)
- [Regions, transmit power and colliding acks](radio-regions.md)
- [Clock agreement and implausible clocks](clock-agreement.md)
- [An ack between rekey messages](paced-rekeying.md)
- [Tags that wait for a proof of the time, and why they were rejected](provisional-runs.md)

## Saving, sealing and storage

- [The notary's state and its departures from the first design](notary-design.md)
- [The notary as components](notary-components.md)
- [Forward-secure signatures](signatures.md)
- [Seal protocol](seal-protocol.md)
- [One home for readings without a certificate](uncertified-seals.md)
- [Certificates that a seal cannot replace](kept-certificates.md)
- [Junk and repair](junk-and-repair.md)
- [Write-ahead log](write-ahead-log.md)
- [Segment format](segment-format.md)
- [A full disk](full-disk.md)
- [Model check of one cell](model-check.md)
- [A successor learns its slot's past from a record](closed-indices.md)

## Outages and slow links

- [A spool for three days](spool.md)
- [A backlog in stretches](stretches.md)
- [The drain of a 72-hour outage](long-outage-drain.md)
- [Fresh readings beside a backlog](fresh-beside-backlog.md)
- [Backlogs](backlog.md)
- [The drain of a short backlog](backlog-drain.md)
- [An injecting member in an outage](injectors.md)
- [Overload](overload.md)
- [Overload queues: shared packets, reported shedding and a window for the time](overload-queues.md)
- [Catch-up on slow links](catch-up.md)
- [One set reconciliation](set-reconciliation.md)
- [A refilled member votes before it has its old seals](early-vote.md)
- [Sharing a slow uplink](uplink.md)
- [One scheduler for the uplink](uplink-scheduler.md)
- [The save path on slow links](save-path-on-slow-links.md)
- [Why the remaining losses remain](remaining-losses.md)
- [No member's word deletes a spooled frame](spool-confirmations.md)
- [Reads on saturated links](reads-on-full-links.md)
- [Draining through a relay that must learn no value](outside-relays.md)

## The registry and its commands

- [Registry: authority and replacement without an order](registry.md)
- [Records that a cell makes: keeping a declaration, and dating an amendment](cell-records.md)
- [An attestation takes two rounds](two-round-attestations.md)
- [Declaring a cloned sensor without an operator](automatic-declarations.md)
- [A rating is one record of a site](site-records.md)
- [An offline addition is not signed](queued-rows.md)
- [Replacing a station without changing a verdict](station-replacement.md)
- [A successor inherits its slot's secret](inherited-secrets.md)
- [Provisioning: what is stored, and crash safety](provisioning.md)
- [Assigning sensors to cells](planner.md)
- [Fires and lost regions](fire-risk.md)
- [Commands with the registry of year ten](aged-registry.md)
- [Other users and other commands of one machine](local-access.md)
- [Faults of the registry that stay open](registry-open-limits.md)
- [The root key confirms definitions](confirmations.md)
- [Ids and sites in cells that do not answer](names-in-silent-cells.md)

## Readers and the gateway

- [The quorum reader](reader.md)
- [One incremental read protocol](one-read-protocol.md)
- [One reading, one verdict](one-verdict.md)
- [Verdicts without vetoes](verdicts-without-vetoes.md)
- [A row does not depend on the quorum, the range or the pages](repeatable-rows.md)
- [Stations log their changes](change-log.md)
- [Gateway reads: no verdict cache](gateway-reads.md)
- [The gateway's replica: closed spans and mirrored listings](replica.md)
- [The replica stores facts, and each sensor keeps its own changes](replica-of-facts.md)
- [What makes the gateway read again](gateway-at-any-age.md)
- [The dashboard's state](dashboard.md)
- [An owner sees only its own sites](scoped-tokens.md)
- [Totals from daily rollups](rollups.md)
- [What still grew with age](year-ten-costs.md)

## Totals, exhibits and input files

- [Exhibits and the verdict function](exhibits.md)
- [A site's series and its totals](site-series.md)
- [Derived and corrected values](derived-values.md)
- [Counters without guessing](counters-without-guessing.md)
- [A report that two verifiers check, and devices that a revocation removes](report-and-voided-devices.md)
- [Compact evidence](compact-evidence.md)
- [Reading logger files](logger-files.md)
- [A logger file's layout comes from names, and its times must be monotonic](logger-layout-by-name.md)
- [A site's exhibit skips a device's absence](absences.md)
- [Bounds wherever the readings leave a choice](bounds-of-totals.md)
- [One check decides what leaves](disclosure-check.md)

## The archive and the public log

- [Archive checkpoints and timestamp tokens](archive.md)
- [One check for the archive's audit and its readers](archive-audit.md)
- [The history as an open table](history-table.md)
- [The public log](public-log.md)
- [Verification under a recipient's policy](verification-policy.md)
- [The verifier page](verifier-page.md)
- [What the history table takes as evidence](history-table-follows-evidence.md)

## Speed

- [Baseline](baseline.md)
- [Where the time goes](where-the-time-goes.md)
- [Station runtime: wake-ups, windows, allocator, transport, overload](runtime.md)
- [The notary's CPU and memory](notary-speed.md)
- [CPU and memory at the real load](real-load-cost.md)
- [Tail latency under loss, dead stations and a slow backhaul](tail-latency.md)
- [Bytes and CPU time per reading after release 0.3.0](backhaul-bytes.md)
- [Half the backhaul's bytes](half-the-bytes.md)
- [The goals on slow links, and what release 0.2 reached](field-goals.md)
- [The last floors on slow links](slow-link-floors.md)
- [What users see, against the goals of release 0.3.0](seen-within-30-s.md)
- [What the corrections of 0.5.0 cost](cost-of-the-corrections.md)
- [Release 0.6.0 against 0.5.0](release-comparison.md)
- [Capacity from 4 to 32 machines](scaling.md)
- [Comparing with PostgreSQL and etcd](peer-comparison.md)
- [The ack latency and the CPU time that release 0.6.0 lost](cpu-and-ack-latency.md)
- [The time of the checks](ci-time.md)

## Tests and reviews

- [Review of the checkers' exemptions](checker-review.md)
- [Fault testing](fault-testing.md)
- [Fault tests of runs, spools, inherited secrets and unknown clocks](field-fault-tests.md)
- [The gateway's copy, the archive and logger files on real processes](gateway-copy-under-faults.md)
- [The manual, and a trial as a new user](new-user-trial.md)
- [The independent promise check](promise-check.md)
- [The independent record of release 0.6.0](release-record.md)
- [Conflicts between the brief and the documents](promise-conflicts.md)
- [An independent test of runs](retained-runs-test.md)
- [The bug cases before release 0.6.0](release-cases.md)
- [A season of stages and counters](season.md)
- [An independent test of counter totals](test-of-counters.md)
- [A second reading of the admission of runs and of `unstable`](second-reading-of-runs-and-counters.md)
- [Review of the cryptography and the protocol](security-review.md)
- [Review of the last corrections of 0.6.0](release-review.md)
- [100,100 simulator seeds](seed-runs.md)
- [Fault runs on separate machines](separate-machines.md)
- [The one-hour soak](soak.md)
- [The upgrade cell by cell, under load](rolling-upgrade.md)
- [Audit of weakened tests](test-audit.md)
- [The load balancer test of the feed failed now and then](test-feed-load-balancer.md)
- [The dashboard's test clicked before the map had refreshed](test-map-click-before-refresh.md)
- [What a revocation can still hide, as an opposing expert finds it](test-of-voided-devices.md)
- [The season's calculation lacked two rules for counters](test-season-counter-rules.md)
- [The season's check depended on the time of day](test-season-time-of-day.md)
- [Tests that depended on timing](test-timing-reviews.md)
- [An independent test of counters and site records](totals-independent-test.md)
- [The documents' contradictions, and the list of open bugs](contradictions.md)
