# totals-5: a total counted a device without its site's shift

**Found by** an independent tester (a model instance).

**How it showed.** One machine added a parallel meter while another had a queued shift, and that machine's `publish` was killed before it sent the copy. The total was too low, at full coverage.

**Cause.** A record and its copies are separate writes, possibly to several cells, and a total used whatever each device had.

**Fix.** `total`, `exhibit` and the gateway refuse a range in which a device in service has another rating, shift, offset or exclusion than another device of the site that was installed by then.
The message names `pastnet publish`.

**Test.** `total_is_refused_while_a_device_in_service_lacks_a_record_of_its_site` in `crates/exhibit/tests/verify/totals.rs`, which failed without the fix, and `run_cases.py --fixed totals-5`.
That case accepted only a lower coverage. It now accepts a refusal, and requires the exact total after `publish`.

**Rejected on paper.** A lower coverage: with a negative shift the total would not even be a lower bound. Applying one device's records to another: rows and totals would disagree.

**Cost.** A total of a site with several devices can be refused for the seconds between two attestations. The check was not timed. `query` shows each row under its own device's records.

## The verifiers

They did not repeat the check, so they accepted such an exhibit from an altered program. Both now exit with 3, and `exhibit` fails if the records became unequal during its export.
The check also runs at each device's installation, so its result does not depend on which times an implementation samples.

**Test.** The cases `site-*` in `crates/exhibit/tests/cases/sites.rs`. The six with unequal records exited with 0 without the fix, and seven with equivalent records must be accepted.
Twelve of the 32 random cases with series records give their devices unequal ones, and now expect 3 from both verifiers. Their rows and totals must still match.

Version 4 first kept its exit code and got a notice, but a maker can choose that version. It now exits with 3 too: release 0.4.0 also meant to sign each record for all
devices of a site, so a difference is a defect there as well, although [not always a wrong total](bug-last9-5-right-old-exhibit-refused.md). `version_4_exhibit_with_unequal_records_gets_exit_code_3` was an expected failure until then.
