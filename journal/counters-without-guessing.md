# Counters without guessing

## The problem

The classifier of 0.5.0 had over 20 constants and a specification of 2,250 words, and 40 of the journal's bugs were in it. It totalled the same
2,880,000 gal in full or as 0, depending on the dial's value, and lost 100 of 800 m3 to a little backflow. A glitch and real flow can have the same
readings, so no classifier can be right. The new rule, in `docs/counters.md`, states bounds wherever the readings and the signed facts leave a choice.

## The invisible kinds, listed before the first seeded run

Each has the same readings as an honest history, so no rule can see it. The generator does not produce them.

1. A lasting rise without flow, such as a jump or an undeclared exchange for a higher register, unless it exceeds a declared maximum flow.
2. A glitch to a possible value that outlasts the horizon, alone or together with others, or that is the first or last reading of a register, or the last
   one before a scheduled reset. A declared maximum flow exposes it if both its edges exceed that.
3. An undeclared reset or exchange that the register makes up for within the horizon or within one silence, if it loses at most half of the value, or if
   it does not repeat daily and one step regains over half of it. It has the readings of backflow, or of a dropout.
4. Without a maximum flow, on a register with a modulus: an undeclared reset from the upper half of the dial, half a turn between two readings within the
   horizon, and a glitch whose values go once around the dial.
5. Flow that starts after the last reading before a scheduled reset, and a disconnection that reads 0 while a schedule makes 0 a normal value.
6. Backflow that hides behind another exception.
7. A signed fact that is false.

## What the seeded histories found

`counter/histories.rs` runs 100,000 histories of 7 to 13 days, and takes about 5 s on a loaded machine. The truth is between the bounds in all, and about 48% have no exception.

| Run | Failures | Cause | Change |
|---|---|---|---|
| 1 | 1,689 | Most had valid bounds and an unpromised exception: the generator's "backflow" was a stalled register that caught up faster than the maximum flow | The generator has both kinds. Only real backflow must be exact |
| 2 | 33 of 50 | Jitter of +1 and then -1 on an idle register returns neither to its top nor from its bottom. Three lower bounds were 1 too high | A third interval: a spike followed by a dip |
| 2 | 16 of 50 | A spike on a register that stands at 0, so that the spike is the only reading with a value | **Not on the list above.** It is now in the specification's, and the generator avoids it |
| 2 | 1 of 50 | A small spike that the flow overtook sooner than it ended was kept, and exceeded the maximum flow | None: the bounds are right. The generator's spikes are now larger |

The old classifier's tests then showed a fault that the generator had avoided: garbage from a logger that boots after an outage. The horizon ran from the last good
reading, so it included the silence, and the garbage's return counted. A glitch now lasts from its first to its last reading, and a context has one further reading on each side.

A released exhibit showed another: a register that was exchanged for one 200 lower looked like a spike of 20 hours, and lost that volume without an exception. After a
small fall, a spike must now start abruptly.

## The options

| Question | Options | Choice |
|---|---|---|
| Which readings are the glitch | All between a fall and its return spreads a day's flow evenly around each dropout. Closing and then opening keeps two spikes and drops the truth between them. A median filter shifts its neighbours | The shortest explanation of each fall, repeated |
| Range independence | Repetition can propagate without bound. Splitting at readings without any inversion finds none under jitter | Each UTC day is judged in a fixed context. It costs five passes, and only on days near a fall |
| The horizon | 6 hours makes a night's backflow an exception every day. 24 hours bridges a daily reset as a dropout, and totals it as an exact 0 | 24 hours, with the doubt `possible_reset` for falls that repeat daily or are regained gradually |
| A refused bridge | Keeping its readings counts a spike in the lower bound | Its readings stay out, and the net difference is the lower bound |
| The lower bound of a fall | Always the signed difference is always valid, but an undeclared reset gives -50,000,000. Always 0 overcounts each backflow | Signed if at most half of the value is lost |
| The upper bound of an excess | The limit is wrong if the maximum flow is too low, or if a reading's clock is early | The difference itself |
| A silence across an end of the range | A fixed margin makes days differ from their month | The reader widens its range eightfold until the total is decided, and a verifier refuses evidence that ends sooner |
| `--same-register` | A new member of a definition needs a record version | An attribute, like `parallel meter` |

## Recurring garbage

If garbage outlasts the true readings between it, the shortest explanation keeps the garbage. A context of five days cannot tell 14 false hours and 10 true ones from the reverse, so neither can be exact.
The earlier test, a steep rise that a reading near its other end contradicts, had three tuned margins. It missed the days inside the fault, and a second false value.

The rule now uses what every such fault has: the truth appears in each horizon. A reading is contested if the register never sustains its level for a horizon, and keeps returning to a far one.
A contested level that moves in small steps is taken for the register, so a daily spike costs a running meter no exception. An idle meter with recurring spikes of several values gets one.

A new generator has 20,000 histories with one to three false values, for 1 to 23 hours of one to eight days, and checks each step. The 100,000 earlier histories are unchanged.

| Contested if the level is not sustained, and | Earlier histories that lose an exact total | New histories with a wrong bound |
|---|---|---|
| Any later reading is at the floor | 230 | 0 |
| A reading at least a horizon later is far below | 40. One spike can span that time, and a silence passed for a horizon | 0 |
| Two such readings are a horizon apart, and silences take no time | 1, a long rollover after two spikes | 0 |
| The same, and no long step is unstable by isolation | 0 | 4, between two equal false values |
| The same, and only a long rollover is exempt | 0 | 0 |

These lost on paper:

| Option | Why not |
|---|---|
| The longest rising subsequence | It prefers random spikes to an idle register |
| Extend the context to the last day without a glitch | A chronic glitch makes each total, and each exhibit, depend on the whole history |
| An exception for every step between two deep falls | A daily spike would take a running meter's `total` to 0 |

One scale remains: far means more than double, or beyond the maximum flow. Without any scale, an idle register with jitter has two levels too. So 65535 on a register at 50000 needs a maximum flow:
its readings are those of flow and backflow, which must be exact. Replacing the doubt's "twice its greatest rise" by "an omitted reading rises" cost one history its exact total, and was undone.

## The time between two loggers

It was a gap, in neither bound. Listing uncounted time as an exception would depend on the range, because the old logger's last reading can be outside it. Every successor now continues its predecessor's
readings, with an unknown change unless it has the same register, so the existing margins and resolutions apply. Two loggers that overlap lose one step's exactness.

## A register that idles at 0

A 0 was a value for one horizon after a meter change with the first value 0, and blank from then on. The same idle register thus changed from measured to disconnected at a time that no reading marks.
Under a further day of zeros was bridged like a dropout, so the first flow was spread back over them. The histories had such registers, but only their whole total was checked.

A 0 is suspect because the register was known to be higher. It is now kept while the last known value is 0, for any time, and the horizon is gone from that clause.

| Option | Result |
|---|---|
| An exception from the end of the horizon on | Its least volume is spread over the idle days too, so their lower bound is above the truth |
| Keep each 0 after such a change | A later disconnection would count the whole register again |
| Let the kept zeros take part in the search for glitches | Whether a reading above 0 counts would depend on all readings since the change. A reader could not tell where to stop |
| Leave all zeros out of that search | A spike on the idle register has no level to return to, and counts. The earlier rule removed it during the first day |
| Extend each sequence by its adjacent zeros, before the search | 171 of the 100,000 histories got a wrong bound. After a disconnection, the true readings before a dip looked like a spike from 0 |
| The same, only for the falls that remain after the search | Chosen. None fails |

A kept 0 does depend on all readings since the change, so it does not limit a total's range at its start. A blank one never did.

The cost: a logger that is disconnected from the meter change on looks like an idle register, where it gave `blank` after two days. Its volume counts when it first reads, like that of any register that stood still.
After a spike the zeros are blank again, because a first run and then a disconnection have the same readings.

An independent test then found four wrong totals. In three, the rule had chosen one of those two explanations:

| Readings | Wrong result | Change |
|---|---|---|
| One spike, and days of zeros | The first real step was spread over the idle days | A step that leaves 0 and returns to it is `unstable`, with the least volume 0 |
| A first run, an outage, and one 0 | The run was omitted as a spike, and its volume spread over the outage as exact | The same |
| Two spikes 31 hours apart | Together they outlasted the horizon, and counted | Lasting blank readings split a sequence before it is extended. The step to a kept spike is `unstable` too |
| On any register: a spike, an outage of 80 hours, and one 0 | The spike counted, because its context ended with the 0 and lacked the return | A context continues through up to a horizon of blank readings. Without that bound, memory and dependencies would grow with a disconnection |

These changes exposed a fault of the readers. If the margin after a range ended within a day before now, they did not widen it, because a verifier accepts such an end of an archive. A total could thus lack
the newest readings on which it depended, and differ between two ranges. Readers now widen by the dependency itself.

The 100,000 histories are unchanged, and each of their days is now checked too. Two days count as one if a fault is within a day's readings of midnight. With a distance of 24 hours instead, about 90 histories failed.
The six that were examined had a small dip after an outage: up to a day of true readings before the outage is then omitted as a possible spike, and its flow is spread over the silence.
20,000 further histories have a new register that idles for up to six days.

## A burst of random values

An independent test found a total of 2,167,772 gal for a day of 6,188. Five random readings went above and below the level, so neither a dip nor a spike explained them, and the rise between
two of them counted as flow. A deep fall without one of the three intervals now takes any interval that returns. Of 20,000 bursts of up to 11 far values, 2,656 had a wrong bound before, and none has now.
Calling every step between two contested readings unstable was rejected on paper: it takes the `total` of a meter with an undeclared daily reset to 0.
