# readers6-2: `records ID` writes a file that the verifier of 0.4.0 cannot read

- **Found by** an independent tester (a model instance), in the fix of J18c.
- **Symptom.** After the replacement of a station that signed nothing of an exhibit, the file has version 2, for which the verifier of 0.4.0 exits with 4.
- **Cause.** The list of exhibits does not name their signers, so `list_exposed_ranges` takes any exposed station of the cell.
- **Decision.** The file stays, and the changelog has the upgrade step: its recipient needs the present verifier. No code changed.
- **Reason.** Version 2 holds the evidence that renews void signatures. Without it a genuine exhibit is refused, and accepting it anyway would
  [admit a forged one](bug-known-J18c-records-without-a-path.md). From an id alone nobody can tell whether it is needed:

  | Design | Fault |
  |---|---|
  | The list names the signers | The entries of 0.4.0 lack them, and only their exhibits have recipients with that verifier |
  | The exhibit is read from the entry's destination | The gateway keeps no exhibit, and a directory may have been sent away. `records PATH` already does this |
  | The evidence is a further member of version 1 | A verifier that skipped it would report a genuine exhibit as changed, instead of an unsupported version |

  The verifier of 0.4.0 gives no wrong answer for the file, and has to be replaced anyway, because it accepts forged ZIP files.
- **Test.** `tests/checks/known-bugs.sh --fixed readers6-2` checks the upgrade step: the present verifier accepts the file, and that of 0.4.0 accepts the one for the path
  and exits with 0 or 4 on the one for the id.
  It replaces the case that expected 0.4.0 to read the file for the id.
