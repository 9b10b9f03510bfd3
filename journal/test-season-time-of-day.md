# The season's check depended on the time of day

- **Found by** a whole CI run just after midnight UTC.
- **Symptom.** `exhibit --archive` refused the counters' exhibit, because the archive did not reach a day beyond the period.
- **Cause.** The period ended at yesterday's midnight in Denver, by the UTC date. Until about 09:00 UTC, the archive cannot reach a day beyond that.
  The refusal is right.
- **Fix.** The period ends on the date of 36 hours ago, and the declarations are 12 hours earlier. The check has 8 days instead of 7, so its period is
  never shorter than before.
- **Test.** `tests/checks/season.sh`, which failed at 00:07 UTC and passed at 00:13.
- **Cost.** The check has a seventh more data.
