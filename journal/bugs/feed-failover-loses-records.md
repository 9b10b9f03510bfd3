# After a change of gateways, a feed copy lacked a rating or an exclusion for good

- **Found by** an independent tester (a model instance).
- **Symptom.** A client polled a gateway that could not reach a site's home cell, and then changed gateways. Its complete copy had 20 rows and no exclusion, where `query` had 39 and 20.
- **Cause.** The cursor stated the as-of time of the device's cell, although the rows also depend on the home's records. The next gateway repeats only the changes since that time.
- **Fix.** The cursor has the earliest of that time and the last proofs of the selected sensors' home cells. For a home that it does not serve, the gateway keeps the time of its last complete refresh.
- **Test.** `gateway/feed_failover_loses_site_records.py`.
- **Cost.** After such a partition, a change of gateways repeats the cell's changes of its whole duration, or all rows if the gateway has not reached the home since its start.
- **Rejected.** Holding the device's cell back: its verdicts do not depend on the home.
