# J20b: the archive proved readings that `query` could not

- **Found by** the rerun of J20's case after its fix.
- **Symptom.** With four stations declared, rows that the archive verified were `notaries_compromised` at the stations.
- **Cause.** Each station stores its own `q` or `q + 1` signatures of a seal. The archiver merges them, and the reader judged each copy alone. A reader
  without a quorum also did not notice a void seal, so it asked the other slots only for their missing certificates, and never for their copies.
- **Fix.** The reader's pool adds each copy's signatures to the first, and a void seal counts as missing evidence with or without a quorum. The verdict rules are
  unchanged: an exhibit encloses the merged excerpt.
- **Test.** `seal_signatures_are_merged_across_the_copies_of_all_stations` in `crates/client/tests/seal_copies.rs`.
- **Cost.** Not measured. A page with a void seal was already fetched from every slot.
- **The follower** had the same fault: [bug-readers6-1.md](bug-readers6-1.md).
