# gateway-11: the feed of a corrected site answered 404 for good

**Found by** an independent tester (a model instance).

**How it showed.** A correction moved a site's only device. The site's feed failed from then on, and the copy kept the rows.

**Cause.** An unknown site, sensor or attribute was an error also for a cursor.

**Fix.** With a cursor, an unknown name selects nothing, so its rows are removed.

**Test.** `a_copy_loses_its_rows_when_a_correction_ends_its_site_or_attribute` in `crates/pastnet/tests/gateway/feed.rs`.

**Cost.** Such a feed then covers every cell, since the name can return in any.
