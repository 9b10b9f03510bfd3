# Derived and corrected values

Most gauges measure stage, so the disputed discharge was computed outside the evidence. Two verifiers in two languages must now print the same digits for it,
on any machine. `docs/series-format.md` is the result.

## Arithmetic

| Option | Outcome |
|---|---|
| `pow` and `log` of the platform | Not tried. Their last bit differs between libraries, and one differing digit rejects an exhibit. |
| A series in IEEE doubles, with only `+ - * /` | Not built. It is deterministic unless a compiler fuses or widens operations, which a specification cannot check. |
| Correctly rounded results | Not built. It needs adaptive precision and a proof for exact ties, in each verifier. |
| Fixed-point `log2` (56 squarings) and `exp2` (20 terms) on integers | Chosen. The specification is 50 lines of runnable Python, and Rust needs only `i128`, with a big integer for one product. |

Discharge is an integer in 10^-18 throughout, so that no logarithm of 10 appears and all three kinds of curve share one rounding step.

The Python block of the specification was executed against the Rust code on 200,000 random ratings, half of them with mantissas up to the ends of `i64` and scales up
to 38. 92,839 stages were inside their rating, and no result differed. In the 32,005 ordinary cases between points with a discharge above 10^-6, the greatest error against
`decimal` at 80 digits was 0.5 in the ninth digit.

A logarithmic segment with a discharge of 0, or a stage at or below its offset, is linear. Refusing such ratings would refuse most weir tables, which start at 0.

## Speed

One million readings of one channel, release build, on a machine with a load of 35 on 32 cores. Old and new alternated 15 times in one process; the figures are
ns per reading as minimum, median and maximum.

| Sensor without records | 12 columns | 15 columns |
|---|---|---|
| CSV | 76, 79, 82 | 60, 62, 64 |
| JSON Lines | 83, 86, 149 | 66, 69, 118 |
| JSON Lines, one reading per call as in the change feed | 194, 199, 240 | 201, 207, 346 |
| Parquet | 314, 347, 527 | 313, 352, 559 |

The wrong guess was that two empty columns and a copy of `value` would cost nothing in Parquet: the best of 7 runs went from 345 to 442 ns. Building `exact_value` in one buffer per
row group, instead of one allocation per value, recovered it. The text formats gained from writing decimals with `itoa` instead of `Display`.

With the 11-point USGS rating, the evaluator takes 25 ns per reading for stages in millimetres, 138 ns in tenths of a millimetre (30,000 distinct stages, more than
its cache of 16,384), and 460 ns when no stage repeats. CSV with both rows takes 233 ns. A writer prepares its evaluators in each call, so one reading per call
takes 2.4 µs.

The evaluator indexes nothing: a timestamp outside its current range costs one pass over the variable's records. A rating is searched as stored, not compiled, because
the change feed would compile 20,000 points for one reading.

## Selection

`list_channel_spans` still lists only measured spans. If it had gained the derived ones, every caller that reads `payload[span.channel]` would have shown stage
under the name of discharge, and still compiled.

## Files

The `exsa` form and the keys `OFFSETn` and `BREAKPOINTn` follow the documentation of USGS's `dataRetrieval` and public readers of these files. The only real file
tested is a base rating with one offset.

Of 141 variants of two rating files and an annotation sheet (encodings, separators, titles, dirty cells), none gave a wrong number. One was refused needlessly, a row of units below a header
that states them too, and is now read. Discharge must be monotonic, because a USGS file that ends inside `3.1100000E+04` otherwise reads as 3.11.

## Records

A series record names sensors of one cell, not only a site. Summaries, disclosure and attested stored times already work per sensor, so the stations
needed no new mechanism. The cost is that a device which joins a site needs its own copies, which the command that adds it signs.

An independent review found two faults in the first version of the commands, and both now have tests:

- Those copies let a stolen key's offset survive `key revoke`, under an honest signer. The revocation now withdraws them with the root key.
- A repeated record is skipped, so that a resubmitted spreadsheet does not double its offsets. That also skipped rating A after A and B with one start, and left B in force.

Writing the second verifier showed that serde accepts several shapes for one entry. An entry must now equal its own serialization.

## Unconfirmed records

An exhibit's maker could enclose any subset of the records that were stored after its summaries, and so choose a total. Both verifiers printed a notice and exited with 0.

| Option | Outcome |
|---|---|
| A notice | The first version, because an honest export causes it too. A script that reads the exit code accepted a chosen total. |
| Ignore such records | Not built. The exhibit would show a total that its maker knows to be superseded, and the rows' rules would change. |
| Exit code 3, unless `--records` confirms them | Chosen. Unproven completeness has the same code. |

To keep honest exhibits out of that state, a reader writes back a record and its attestation until `q` summaries name them, as it does for a cell's declaration. The gateway's
follower does not: it would have to show verified readings as `pending` for a round after each annotation. Its answers apply a record as soon as one slot shows the attestation.

## A counter in the report

A model that acted as the opposing expert could not recompute a counter's total, because the report listed events but not the register's values between them. It now merges consecutive
increases into one row, whose difference is their sum. The cost per reading is a few comparisons.

"Made late" compared the stored time with the start of the record's range. A rating from the start of the year was late although it preceded every reading. The report now counts the
verified readings before the stored time. That time is ahead of the stations' clocks, by 9.5 to 10 s on one machine, which the report states.

## The second trial

Another model acted as the opposing expert, on a stage exhibit and a counter exhibit from a real cluster. It recomputed all totals and found them right, and found 11 defects in the report.
Four were wrong or misleading statements:

| Statement | Fact | Now |
|---|---|---|
| 6.2 s excluded, and 6.1 s lost to other causes | The exclusion removed whole steps: 9.105 s and 0.942568 m3. Other causes took 3.002 s | The loss includes the adjoining time that counts only without annotations, also for a rate |
| The stage was "higher or lower" than the rating | It was higher, so the peak was missing | Each side has its own duration |
| "Nothing is proved" about a counter's gap | 685 gal counted across it | Only the timing is called unproved |
| Tainted, late and missing time lowers the coverage | So do exclusions and the rating's range | All are named |

The wrong guess was that `excluded_ms` is what an exclusion costs. It is only the time inside the exclusion's range, and keeps that definition in `totals.csv` and the API.
One gap was both 15 and 15.1 seconds: durations were rounded up, and a gap starts at the closing message, 6 ms after the last value. Seconds are now exact.

The report does not give the effect of a late rating or shift; it says so, and names `--rating`. The corrected report has not been tried by an expert. Its exhibits are `golden/v4-*.zip`.
