# `key revoke` withdrew honest records

Found by an independent tester (a model instance).

**How it showed.** A thief added a device, which copied the site's records under the stolen key. Voiding that key withdrew the honest originals, and a
total went from 1.5 to 7.5 m3.

**Cause.** Every record that equalled a void one counted as its copy.

**Fix.** Copies are withdrawn only if the earliest stored record of the entry is void. The cell's stored time decides, since a thief chooses the issue
time.

**Tests.** `void_copy_leaves_its_original_in_force` in `crates/deployment/tests/series.rs`.

**Cost.** None. Withdrawals that earlier releases signed stay; `log` shows them with the signer `root` and the revocation's reason.
