# `--policy --log` refused a site once a device had moved to a site of another cell

- **Found by** an independent tester of 0.6.0 (a model instance). No new exhibit or records file helped.
- **Cause.** Each cell of a site has a copy of its device list. The policy required every copy that names a device, and an exhibit has only those of its devices' cells.
- **Fix.** A list is relevant only if it names one of the exhibit's devices in its own cell.
- **Test.** The case `policy-list-of-another-cell`, in both verifiers.
