# The one-hour soak

`pastnet scenario scenarios/basin-soak.toml`: 300 stations, 4,000 readings/s, eight captured stations, recurring faults, a seal every 5
minutes. **All three runs failed the flatness expectation**, on the log's size. None violated a promise. Figures are the peak of the
largest honest station in each third of the run.

| Commit, machine | Verified of taken | Resident MB | Descriptors | Unsealed readings | Log MB |
|---|---|---|---|---|---|
| c7603cf, 8 cores | 14,355,761 of 14,355,803 | 68, 86, 99 | 86, 91, 95 | 172,000, 192,000, 204,000 | 27, 44, 50 |
| 27d16be, 8 cores | 14,275,422 of 14,275,457 | 86, 95, 101 | 85, 91, 94 | 153,000, 198,000, 214,000 | 26, 47, 52 |
| 27d16be, 32 shared cores | 14,387,949 of 14,387,960 | 90, 101, 109 | 92, 95, 101 | 156,000, 163,000, 168,000 | 26, 50, 55 |

The median station stayed at 30 to 34 MB, sampled each minute in the first run. With the jams and outages, 96.7 to 97.4% of the readings
verified within 60 s.

## Cause

The largest stations are the honest peers of captured ones. Four of them held 97,000 to 132,000 uncertified rows, about 62,000 from the
captured slot or fewer and the rest passed on by honest peers during repair. A forged candidate stays in memory and in the log until
`witness_retention` ends, also after its index is sealed, because it may have been acked. The allowances bound that, but take more than an hour to fill.
On top of it, a checkpoint waits for 8 times the live size or 16 seals, so these stations' garbage is not removed within the hour.

## Options, none built

| Option | Expected effect | Catch |
|---|---|---|
| Also write a checkpoint when a quarter of the log is garbage and the last one is some minutes old | The log follows its live size | The live size still grows with the forged rows |
| Move unvouched rivals at sealed indices to an unsigned segment once per seal interval, as expiry does | Memory and log stay flat | If that released the allowance, a captured notary could fill its peers' disks 4,320 times faster than now. The charge must outlive the row, and rows known only from testimony should be dropped instead |
