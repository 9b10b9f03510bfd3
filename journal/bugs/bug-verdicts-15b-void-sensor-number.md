# verdicts-15b: one void definition took all of a cell's sensor numbers

**Found by** an independent tester (a model instance).

**How it showed.** A captured member passed on a revoked key's definition of the cell's last number. An honest member grew from 17 to 721 MB, and `add` failed.

**Cause.** The next number followed the highest of any record, effective or not, and a member keeps a series for each lower number.

**Fix.** New sensors get the first run of unused numbers above the highest effective sensor. Void numbers are still never reused, since a device may hold their keys.

**Test.** `void_definitions_take_only_their_own_numbers` in `crates/evidence/tests/registry.rs`.

**Cost.** None. A key that is not revoked can still take the last number, and the members free that memory only at a restart after the revocation.
Void records that cover every number still take them all.
