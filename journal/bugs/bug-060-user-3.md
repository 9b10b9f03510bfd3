# A restored machine cloned its sensors

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** After the guide's restore, `sensor --export` gave a second state of a field device, and `sensor` restarted a sensor at index 0, which its cell declared.
- **Cause.** The only record of an issued state was in `sensors/`, which a backup must omit.
- **Fix.** `issued-sensors`, outside that directory, lists each issued sensor. A backup is older than some of them, so a machine whose `sensors/` is not from `init` also asks the cell for readings before it issues a state.
  The list is written after the state, so that a crash leaves no sensor that can never run, and each start completes it.
- **Test.** `restored_machine_issues_no_second_state`.
- **Remains.** A sensor that was exported after the backup and has not reported. Only a signed record of each export would show it, which is a new record kind, and would make an export need a quorum. That was not tried.
- **Cost.** One append with two syncs for each process that issues states. On other machines, and in deployments of earlier releases, one read of the new sensors, or a question without a quorum.
