# keys4: Mac Roman letters were signed as dashes and quotes

**Found by** an independent tester (a model instance), in the first fix of [L34](bug-L34-single-byte-encodings.md).

**How it showed.** A table in Mac Roman with `í` or `ñ` was accepted with other characters in their place.

**Cause.** The bytes of dashes and quotes counted as unambiguous, because the Windows encodings agree on them.

**Fix.** Only `°`, `±` and a list of unit words are accepted beyond ASCII.

**Test.** `letters_in_a_single_byte_encoding_are_refused` in `crates/pastnet/tests/provisioning.rs`.
