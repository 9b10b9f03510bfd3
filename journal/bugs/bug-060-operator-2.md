# A site in two cells lost a meter

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** After the addition of [operator-1](bug-060-operator-1.md), with a second meter, `query --site` had one meter on each machine. In the next outage `total` gave 397.9 m3 for 1,140.2, and the exhibit was accepted.
- **Cause.** Each cell's device list named only its own meter, and nothing merged them.
- **Fix.** The addition is refused. For sites that are already split, readers ask every cell, and `publish` and each change of the site sign the missing device lists.
- **Test.** `site_in_two_cells_is_read_whole_and_repaired`, and the case `operator/site_in_two_cells.py`.
- **Cost.** A `query` by name loads the whole registry and asks every cell, at most every ten minutes while all answer and the registry is unchanged. A cell that keeps requests open adds up to 8 s to each such query.
