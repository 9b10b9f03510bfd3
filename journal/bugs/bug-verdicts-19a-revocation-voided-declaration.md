# `key revoke` silently voided a declaration

Found by an independent tester (a model instance).

**How it showed.** The key's holder declared a sensor while the command waited at its prompt. Both exited with 0, and the readings went back
to `verified`.

**Cause.** The list of retained records came from before the prompt.

**Fix.** The command refreshes after the prompt, and applies the same `--void` rules to the new records. After the revocation is
acknowledged it refreshes again, lists every record that it had not shown as staying or void, and exits with 1 if there is one. Asking again
instead would let a thief block the revocation by signing one record after another.

**Test.** `records_that_are_published_during_a_prompt_count` in `crates/pastnet/tests/second_machine.rs`.

**Cost.** Up to two more refreshes.
