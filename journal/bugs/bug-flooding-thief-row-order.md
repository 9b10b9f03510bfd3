# A refuted row followed higher indices in an answer of several pages

- **Found by** the simulator's checker, in `scenarios/flooding-thief.toml`.
- **Symptom.** The original sensor's reading 15 came after the thief's 12,901.
- **Cause.** A read is paged by time, and only certified readings ascend in both index and time.
- **Fix.** `query` holds back the pages of a declared sensor, checks their records together, and sorts them as one page. The simulator's readers use the same
  setting. Totals, exhibits and the gateway do not: a merged page has the earliest as-of time of its parts, which could cut a total short, and a summary
  proves the range of one part.
- **Still open.** The limit is 500,000 readings or 32 pages. Beyond it, in the gateway's streams, and among the uncertified rows of an undeclared sensor, the order holds
  within each page. A captured station that forces over five short pages also ends a merge. Without a limit a thief would choose the reader's memory, since stations have no index by reading index.
- **Test.** `refuted_reading_of_a_later_page_is_in_index_order` and `merged_pages_have_fresh_records_beside_a_faulty_station` in `crates/client/tests/reader.rs`.
  The scenario passes unchanged.
- **Cost.** The first row of a declared sensor waits for the last of those pages, which stay in memory. Not measured.
