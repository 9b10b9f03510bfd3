# An edited records file kept its as-of time

- **Found by** an independent tester of 0.6.0 (a model instance). Without a key, its maker removed the correction that returned a meter to the site, and that meter's page. Both verifiers accepted 44 m3 for 681.
- **Cause.** The as-of time needed pages only of the exhibit's sensors, and the meter was not among them.
- **Fix.** It needs a page of every defined device of the exhibit's sites and the required ones. It also needs their entries: replacing the correction's entry by its digest hid it just as well, with the page left in.
- **Tests.** The cases `returning-correction-is-*`, in both verifiers.
