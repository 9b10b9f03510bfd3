# Segment format

**Problem.** A byte per reading costs 1.26 TB per copy over ten years, so the budget was 1.0 byte with evidence. A query for one
sensor-year must find and prove 8,760 leaves in about a second, and sealing must stay small beside the 950 ns that a notary may
spend on a reading at the throughput target.

The root covers canonical leaves of about 7 bytes a reading, not the compressed bytes. The verifiers then need no decompressor, and
the compression can change. The price is that every read rebuilds canonical leaves.

## What each choice gains

`segment_size` on 37 series. Each row changes one thing from the first version (median 0.94, mixed 0.88).

| Variant | Median series | All series mixed | Verdict |
|---|---|---|---|
| One leaf per group | 1.13 | 1.02 | Over budget: 44 index bytes and a Huffman table for each 360 readings |
| 4 leaves per group | 0.94 | 0.88 | **Chosen** |
| 16 leaves per group | 0.77 | 0.82 | Rejected: a proof rebuilds its whole group, so reads cost 4 times as much. The median is flattered, because 16 windows repeat the shorter series |
| zstd level 19 instead of 1 | 0.93 | 0.85 | Rejected: building took 357 ns a reading instead of about 60 |
| No second differences | 0.97 | 0.89 | Kept them |
| No conversion to a common scale | 1.02 | 1.01 | Kept it: loggers write `19.7` after `19.74` |
| No common divisor | 0.94 | 0.88 | No gain in these totals; kept for series in steps of 10 or 100, at one pass that ends at the first step of 1 |
| Ranks in a dictionary of distinct values | 0.84 | 0.86 | **Added** |

pco was not built. The planning measurement had it winning on 11 of 20 series, but segments come from hostile peers and must be
readable in ten years, which favours zstd's RFC and fuzzing record.

## Wrong guesses

- The dictionary was meant for the TEROS water-content series, which sit just above 1 byte. It changed none of them. It helped the
  HOBO temperatures (0.76 to 0.47, 1.08 to 0.69). The median moved by 0.10 only because few series lie near it; the mixed
  segment's 0.02 is the fair gain.
- Decoding first took 52 ns a reading, and we suspected zstd. It was under 2% of the profile. `memmove` of 3-byte payloads was 21%.
  Fixed-size copies and a reused payload buffer brought decoding to 22 ns.

## Finding segments

An index file would need crash consistency, and would grow with the history. File names hold the time range and the root instead,
in one directory for each pair of 12.4-day buckets of the first and last timestamp. A late reading then moves its segment to another
directory, and widens no other lookup. Stored leaf hashes would make summaries cheaper, but cost 0.09 bytes a reading.

## The size of each series

Bytes per reading, by the method in [docs/storage.md](../docs/internals/storage.md#sealed-size).

| Source | Columns |
|---|---|
| Logan River, Tony Grove 2020 (PyHydroQC) | `temp` 0.55; `cond` 0.80; `ph` 0.44; `do` 0.60; `turb` 1.45; `stage` 0.94 |
| HOBO stream logger, Charlies Creek (ContDataQC) | `Abs Pres, psi` 1.02; `Water Temp, °C` 0.47; `Abs Pres Barom., psi` 1.11; `Sensor Depth, feet` 0.84; `Air Temp, °C` 0.69 |
| HOBO U23 (National Park Service) | `Temp, °F` 0.52; `RH, %` 0.98; `DewPt, °F` 1.20 |
| TEROS 12 soil probes, GCW TR 432 (COMPASS) | `TerosB(1,1)` 1.11; `TerosB(1,2)` 0.29; `TerosB(1,3)` 1.36; `TerosB(2,1)` 1.13; `TerosB(2,2)` 0.32; `TerosB(2,3)` 1.14; `TerosB(3,1)` 1.21; `TerosB(3,2)` 0.31; `TerosB(3,3)` 1.44; `TerosB(4,1)` 1.13; `TerosB(4,2)` 0.33; `TerosB(4,3)` 1.13; `TerosB(5,1)` 1.08; `TerosB(5,2)` 0.25; `TerosB(5,3)` 1.26; `TerosB(6,1)` 1.29; `TerosB(6,2)` 0.25; `TerosB(6,3)` 1.22 |
| TEROS 12, GCW W 431 (COMPASS), 88% missing | `TerosC(2,1)` 0.34 |
| USGS gauge 03287500 (in `samples/`) | `01_00010` 0.28; `02_00060` 0.53; `07_00065` 0.53; `22_00045` 0.23 |

The median of these 37 series is **0.84**, and a segment that mixes them all takes 0.86. At that size a station with one slot of 950
sensors stores 2.6 GB a year, or **26 GB in ten years**. Encoding and hashing take about 60 ns a reading and decoding 22 ns, on one
AMD EPYC core.
