# A site's series and its totals

## The problem

Every verdict was right, and the numbers were not. An exhibit of a range that had not begun showed 60,000 ft3 at full coverage. One of two
pumps was dropped, also at full coverage. A moved sensor's history was plotted at its new site, and an old value was shown in the new unit.
Six places each decided which readings belong to a site, and most looked at the sensor's present description.

`crates/rows/src/series.rs` now decides: a row has the labels of its timestamp. A `ChannelSpan` is a time in which one channel has one site,
variable and unit. A derived variable is one more kind of span, and a counter another way to integrate the same spans.

| Option | Why not |
|---|---|
| A renamed variable keeps its channel's history | A rename is also how an operator says that another probe is on the channel. The CSV, totals and SensorThings already split there; only the plot did not |
| An exhibit holds only the rows that a moved device took at the site | The summaries of the other times are what proves that the device was elsewhere. The exhibit keeps them, and the report counts each row at its own site |

## Two meters

| Question | Options | Choice |
|---|---|---|
| How does the registry say that flows add up? | A new record kind, or an attribute | The attribute `parallel meter`. It is already dated, attested, disclosed and correctable, and both verifiers needed a few lines |
| When is a total refused? | When two meters are in service, or when two have a value | When two have a value. A device that died and was never retired would otherwise block every total. It still lowers the coverage, and `total` names it |
| Is a short overlap of unrelated devices a handover? | Tolerate up to one hold | No. A request for a short range of two real meters looks the same, and would drop one at full coverage |
| What counts while one of two meters is silent? | Nothing, or the other's flow | The other's flow. The total stays a lower bound with every verified value in it, and needs only intervals in memory. The cost is that days without coverage have no total although their month includes their flow |

## Where a hold ends

The first plan was to end a device's values at the `at_ms` of its end of service. An operator key chooses that time, so it could have erased
verified volume. Ending them at the attested stored time instead left a value standing for some seconds after `retire`. A hold now crosses neither
time, and a verified reading between the two still counts. A backdated `at_ms` therefore removes at most one hold.

An operator key can still register a silent device with an early installation time, which takes a site's past coverage to 0. That is a visible
refusal and no wrong number. Closing it needs attested times for definitions.

## Counters

A counter's step is a rate of `increase / duration` that holds between two readings, so overlaps, parallel meters and coverage are the code of rates.
Only a step that a boundary cuts becomes a fraction.

The hard part was a register that reads 0 for a while and returns. Taken step by step, the return counts the register's whole value, and with a modulus the fall is a rollover too.

| Option | Why not |
|---|---|
| After a decrease, count nothing until the old value is passed | A real reset loses the rest of the season, and the result depends on where the range starts |
| Remember the old value, and count only the part of a step above it | A register that was reset loses a step, silently, when it passes that value. It also cannot undo a rollover |
| Ignore readings of exactly 0 | Misses a jitter of one digit, and loses the first step after a real reset |
| **Hold back a descent until the next increase, and drop it if that recovers more than half** | Chosen. Its cost is memory for a register that stands still after a decrease |

The first specification had two faults, which the second verifier's author found from the text. It used whatever readings the exhibit had, so a maker could
start the range inside a dropout; the readings are now a fixed day before the range. And one reading of 999,999 counted in full, as a silent rollover
if that was the modulus; a single high reading is now removed first. A high value that lasts, and a dropout that counts on from 0, are still taken for flow.

An exclusion is a gap for a counter too, although the difference across it is known. Bridging suits a bad reading, but would make it impossible to exclude real flow,
and the two rules above already bridge most bad readings.

## With and without annotations

Both totals come from one pass and one evaluation of the rating. A meter change counts as an annotation, because its `last` and `first` can add any volume.
Shifts do not, since a derived `value` includes them; the report gives each shift's part of the total, and `verify --rating` drops them.

The sums are kept between the union of the periods, the records' starts and ends, and 250 chart columns. The report's parts and charts therefore cost nothing for each
reading, and the parts are exact. The price is a hydrograph of means; each device's own figure has the extremes.

`verify --rating` reuses the rating reader. That crate would have added 46 packages to the verifier's 119, for workbooks and encodings, so those are behind a feature.

## Earlier exhibits

Format 2 keeps its rules as three conditions in the one integrator, not as a copy. A verifier runs the present rules beside them. A difference
is a notice and not exit code 3, because the exhibit is what its maker's release computed; the notice is in the last line, with the corrected figure.

## The archive

An archive cannot know a later declaration, so `total --archive` states its as-of time. It also reads the last checkpoint, which exposes a deleted
record that the checkpoints of the requested range predate. The first version failed if that checkpoint was invalid in any way. That would have
made a whole archive unusable after a replacement in a cell's last hour, so only a missing record fails, and only for `total`.

## The comparison

`tests/gateway/test_outputs.py` compares all outputs after random histories. Its first run found the change feed keeping a row under its old site
after a correction. A difference between `total` and the API that looked like the new as-of limit was the replica keeping an `unverifiable`
verdict that the stations had since raised.
With the new replica and feed, 12 seeds and 20 rounds of 700 to 1,600 rows showed no difference.

## Records that no summary names

Summaries force a record into an exhibit, but its maker can add any subset of later records, attestations and revocations. Rejecting those would reject an honest export that
races with a new record, and ignoring them would make `total` and `exhibit` differ. They are reported instead. A test of the stored time alone would miss a revocation, so the test is whether `k + 1`
summaries of a page name the record: any two quorums share that many slots, and `k` captured stations cannot supply them.
