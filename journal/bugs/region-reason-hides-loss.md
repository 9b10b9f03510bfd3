# `replace-region` overlooked a destroyed successor

- **Found by** a tester of the operator's tools.
- **Symptom.** "No lost station is left to replace" and exit code 0, with a dead member whose predecessor had been replaced for the same `--reason`.
- **Cause.** A silent successor was taken for one that awaits its installation.
- **Fix.** The command guesses neither. It does the other steps, and then fails with the names of the successors that still do not answer.
- **Cost.** A resumed run exits with 1 until all earlier successors are installed.
- **Not chosen.** Replacing a successor that has signed or is old: a relay signs nothing, and a rebuilt site can take months.
- **Test.** `silent_successor_of_the_same_reason_fails_the_command`, and the case `recovery/region_reason_hides_loss.py`.
