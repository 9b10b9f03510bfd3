# Correcting a site's name ended its annotations

Found by an independent tester (a model instance).

**How it showed.** `add --update --correct-past` of a site's name turned a total of 25 m3 into 69,910 m3, because a meter change no longer applied.

**Cause.** An entry names its site and variable, and amendments never looked at the entries that named the old values.

**Fix.** `SeriesAmendment::plan` compares each channel's labels before and after. If a correction gives exactly the same readings a new name, the root
key signs the records again under it and withdraws the old ones, so reports count each once. The two records share an issue time, by which `key
revoke` follows a void original to its renamed copy. Any other amendment that takes readings from an entry is refused, unless `--keep-records` states
that the records belong to the old name. A move to an existing site from now on stays allowed.

Copying on every rename was rejected: a new name from now on can be a probe that moved to another stream, which must not take the rating along.

**Tests.** `records_follow_a_corrected_site_and_variable`, `amendment_that_an_entry_cannot_follow_is_refused`, `rename_needs_every_device_of_the_site`
and `void_entry_does_not_survive_under_a_corrected_name` in `crates/deployment/tests/series.rs`.

**Cost.** Some amendments are refused, and only the root key can withdraw a renamed record. No format or protocol changes.
