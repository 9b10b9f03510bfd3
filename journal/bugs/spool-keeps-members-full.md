# Spools kept three members too full to ack

- **Found by** an independent tester (a model instance) of [the spool on a nearly full disk](full-relay-spools-nothing.md), before its release.
- **Symptom.** Another program took 20 of 76 MiB on three members for 80 s. Each spooled 5.7 MiB meanwhile, and so stayed under the 72 MiB that resume acks. The cell never acked again.
- **Cause.** The spool may take part of the margin, and only acks empty the spool.
- **Fix.** That part, at most 16 MiB, counts as free for acks.
- **Tests.** `spool_in_the_margin_does_not_keep_a_station_from_saving` and `storage/spool_keeps_members_full.py`.
