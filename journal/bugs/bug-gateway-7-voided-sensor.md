# gateway-7: the feed kept the rows of a voided sensor

**Found by** an independent tester (a model instance).

**How it showed.** After `key revoke --void-from`, the rows of a thief's device stayed in the copy as `verified` rows of a real site.

**Cause.** Removals were made only for sensors that were still defined.

**Fix.** The catalog lists the names in all definitions that no longer apply, and the cursor has their digest. When it changes, the feed removes those
names, and then sends again each selected sensor that has one of them now, in whichever cell. Removing per cell would have deleted the rows of an
honest sensor that reuses the name in another cell. A sensor that is added during a batch and leaves the selection before the next is now removed too.

Two defined sensors can share a name too, and a removal for one deleted the other's rows. The cursor now keeps such ranges until they have been sent again.

**Test.** `a_removal_spares_the_rows_of_another_sensor_with_the_same_name` and
`a_revocation_removes_the_rows_and_declarations_that_it_voids` in `crates/pastnet/tests/gateway/feed.rs`.

**Cost.** After such a revocation the feed sends all amended sensors again, once.
