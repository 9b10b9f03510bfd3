# `audit --archive` deadlocked on an intact archive

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** It printed nothing and never ended, on 4 to 16 cores.
- **Cause.** Every thread of rayon's global pool waited for a pack, whose decoding needed that pool. Building a pack had the same dependency.
- **Fix.** Both run on threads of their own, which wait for nothing. No other future of the archive uses rayon.
- **Test.** `a_pack_is_built_and_read_while_every_thread_of_the_global_pool_waits` in `crates/archive/src/pack/tests.rs`.
- **Cost.** One more thread for each core in a process that uses packs.
