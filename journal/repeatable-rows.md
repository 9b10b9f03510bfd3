# A row does not depend on the quorum, the range or the pages

Three wrong answers had one shape: a reader showed what its own sample of the cell happened to hold.

## `received_at` rose by up to 2 s

A reader shows the `q`-th least listed time. It wrote an earlier certificate back only if the times differed by over 2 s, on the guess that every ordinary difference
would otherwise cost a write-back. No function of one quorum's listings can avoid that write: two quorums can share only slots that list the later time, so the first reader must
either show the later time, which the next may undercut, or make `q` slots list the earlier. Only the second is monotonic for every order of readers.

The guess was wrong about the cost. The three earliest notaries testify first, so the time is mostly fixed before the certificate exists.

| Sweeps' bytes per reading, one run each | Tolerance of 2 s | None |
|---|---|---|
| `backhaul-outage-45m` | 60.2 | 59.9 |
| 12 hours of outage, 30 sensors | 65.2 | 50.7 |

The write-backs themselves go to the stations, and are not in those figures. The first run sent 225 in the five minutes of its drain.

## Uncertified rows followed higher indices

Pages are split by time, and only certified readings ascend in both time and index.

| Option | Result |
|---|---|
| Order rows by time | The interface promises index order |
| Hold pages back and sort them | The earlier patch. It needs a limit, and held pages lose their freshness |
| A first pass over ordinary summaries | Each station decodes every seal twice. It remains the fallback for stations of release 0.5 |
| **A first pass over summaries of only uncertified readings** | It opens no signed segment, and reuses the reader's quorum, paging and retries |

Such a summary is signed under another domain, or a captured reader could show it as proof that a range is empty. The reader fetches no evidence in that pass: one
listed hash would otherwise have made it ask an honest station for ten years. Memory is bounded by a limit for each station, so a captured one only stops counting.

## A reason depended on the range

An honest slot names the certified reading outside the range that refutes a row which it lists. For a row that only captured slots list, nobody did. Having every summary name both
neighbors would cost two sealed leaves in each read. The reader instead asks for them when at most `k` slots list an unrefuted row before the range's first certified reading or after its last.
The follower needs no request: a row between readings with consecutive indices is refuted.
