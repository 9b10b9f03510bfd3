# A declared station did not notice its rollback

- **Found by** an independent tester (a model instance), in a fix of this release.
- **Symptom.** A station that was declared by mistake restarted from an old copy of `keys/` and `data/`. With two members that hid an acknowledged
  declaration and two down, `query` showed tainted rows as `verified`.
- **Cause.** The fix of J5 ignored own testimony under declared keys, because that slot "counts as one of the `k` anyway". A declaration can be wrong,
  and can be withdrawn.
- **Fix.** That fix is undone: a wrong verdict is worse than a stopped cell. J5 is open again.
- **Test.** `own_testimony_that_the_log_lacks_makes_a_disk_stale_even_if_it_is_declared` in `crates/notary/tests/sealing/refill.rs`; it asserted the
  opposite with the fix. The case passed on real processes.
- **Cost.** J5.
