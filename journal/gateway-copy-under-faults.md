# The gateway's copy, the archive and logger files on real processes

The machine was heavily loaded, so nothing here is a timing.

## The promises

1. Once `has_more` is false, a feed's copy has the rows of `query` as of its stated time, with any filter, with `all_rows`, and across gateways.
2. `readings`, its pages, `latest`, `summaries` and SensorThings have every reading that was acked or shown as verified before their as-of time.
3. A row equals the reading that was taken. It is `tainted` from a declared time on, and `verified` stays so unless a record concerns it.
4. A declaration shows within 5 s. Without a quorum, no row is `verified`.
5. A lost, old or damaged disk of a station or a replica changes no answer.
6. A damaged archive gives the right rows or an error, and the audit repairs it.

## What was tried

| Run | Result |
|---|---|
| Five recordings of 13,000 to 16,000 readings and all clients' answers, during kills, pauses, partitions, old and empty disks, bit flips, declarations and replacements | One wrong `latest`. In one, the recorder's own shell sent SIGHUP to two paused processes; the same seed was then clean |
| About 70 comparisons of every field of 7 feeds and of two gateways' other answers with `query`, after such faults, thieves, forgeries, holes that were filled after 10 idle minutes, and upgrades from 0.5.0 | Refuted rows were missing three times. One `received_at` differed by 1 s from `query`, whose own answers varied at that time |
| An outage of 40 minutes, at six times the speed | The feed had all 31,329 verified rows |
| Each seal and checkpoint of a shared archive with late readings, flipped, emptied or deleted; the audit before and after `recover-cell` | Equal or refused in all 180 reads, and equal after each audit |
| A flipped sensor number in a checkpoint, with and without its checksum | The audit replaced both |
| `add`, `publish`, `declare` and a kill while `replace-station` waited | No loss. `add` and `publish` are refused for the moments in which it holds the lock |
| Another local user at the default gateway | 403, except at `/healthz` |
| 28 small logger files | Silent misreads, listed below |

## Causes

- **`latest` repeated an earlier reading under a fresh proof.** It kept a search's result until the next logged change, and a range that the follower has yet to deliver logs none.
  It now searches again while such a range is later than the result.
- **The feed lacked a refuted row after every member had been refilled.** A refill can copy an uncertified seal before the certified one, and then logged its rows only as added.
  That order was inferred from the code and reproduced in a unit test. On real processes, three rounds of refills missed one row before the fix and none after it.
- **A cursor of 0.5.0 kept its copy's old verdicts.** Naming only the affected rows needs a scan of the whole history, so the feed replaces all rows once, as for earlier releases.
- **A counter such as `#` overrode dates under an unknown name,** so a newest-first export was replayed backwards. That is now an error.
- **Series that never share a time were merged.** Few recurring numbers alone would also refuse a battery voltage, so the column needs a name such as `depth`, or must repeat a cycle.
  Merged cells, a row labeled `Total` and a year without its month are errors too.

## Still open

- `thousands-point`.
- A file of exactly two rows, dated `12.2026` and `01.2027` or with the years `99` and `00` in a column of their own, counts as newest first.
