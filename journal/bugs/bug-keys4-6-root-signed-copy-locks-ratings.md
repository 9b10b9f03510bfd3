# keys4-6: a root-signed copy made a site's later ratings need the root key

**Found by** an independent tester (a model instance).

**How it showed.** Release 0.4.0 had moved a device to a rated site with `--correct-past`. After the upgrade, `rating add` failed with "only the root key may supersede".

**Cause.** The root key had signed the moved device's copy, and the operator's original was looked for only among that device's records.

**Fix.** An operator's equal rating for another device of the site and cell counts as the original, if it was stored earlier. A later copy ends no protection.

**Test.** `root_signed_copy_protects_no_rating_of_an_operator` in `crates/deployment/tests/series.rs`.

**Cost.** If the original is only in another cell, the refusal remains. The copy's stations do not hold the original, and a rule that only the command applied would leave the new
rating attested for some devices only. Withdrawing the rating with the root key and adding it again with an operator key ends the refusal.
No rule for the stations can replace that step (keys4-6b): they hold the same records as for a rating that the root key has issued itself, and a thief can sign any claim that it is a copy.
