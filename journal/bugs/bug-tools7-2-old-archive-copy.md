# A copy of an archive of 0.2.0 gives no exhibit after an amendment

- **Found by** an independent tester (a model instance).
- **Symptom.** `exhibit --archive` on the 0.2.0 fixture refuses `sensor-3`, although only `sensor-2` was amended. `migrate` needs a running cell, so
  it cannot help a frozen copy.
- **Cause.** `Exhibit::open` refuses any activation in the exhibit's registry whose time rests on an operator key alone, whichever sensor it concerns.
- **Fix.** Open; no change was tried. Narrowing the check changes what both verifiers accept, and an amendment of another sensor can move it into the
  exhibit's site. The changelog's step for 0.3.0 understated the refusal and is corrected. Release 0.2.0 still makes exhibits from such a copy.
- **Test.** The expected failure `tools7-2`.
- **Cost.** None.
