# An offset that 0.4.0 had withdrawn was in force again

- **Found by** an independent tester (a model instance).
- **Symptom.** After the upgrade, `publish` failed with a conflict, or signed the withdrawn offset again.
- **Cause.** The first fix of clients7-5 read records from a site's former devices, for which 0.4.0 had signed no withdrawal.
- **Fix.** That change is undone; a refusal replaces it (clients7-5).
- **Test.** None in CI: the code is removed, and the tester's script needs release 0.4.0.
