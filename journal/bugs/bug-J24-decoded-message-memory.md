# J24 and L17: one request took a station from 17 to 305 MB

- **Found by** an independent tester (a model instance).
- **Symptom.** A `WriteBack` of 16 MiB with 4 million entries in its key table.
- **Cause.** Only the encoded size was limited.
- **Fix.** Messages are decoded through a deserializer that charges each element of a sequence its size in memory, against 8 MiB plus twice the
  encoded size. Counting postcard's single-byte reads would be shorter, but a hash takes 32 of them, so honest lists of ids would fail. A limit for
  each field would have to be remembered for every new one.
- **Test.** The unit tests of `crates/evidence/src/memory_limit.rs`.
- **Cost.** An addition and a comparison for each element; not measured.

Compressed readings keep their own limit, 64 MiB of columns and 64 MiB of leaves, however small the message is.

Applying the limit of `packed::decompress` to plain bytes too was tried and dropped: they do not expand, and an honest page of certificates may exceed it.
