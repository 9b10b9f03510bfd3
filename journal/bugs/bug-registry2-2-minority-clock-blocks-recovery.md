# One station's wrong clock blocked `recover-cell`

An independent tester (a model instance) found it: all members were lost, the only relay was 30 s behind, and `recover-cell` blamed the operator's correct clock.

- **Cause:** the clock check took the median of however few stations answered.
- **Fix:** if no cell's quorum answers, `recover-cell` treats an offset of up to 10 minutes like an unchecked clock. A larger offset is ambiguous, because
  the machine's clock may be the wrong one: the command refuses and names `--trust-local-clock`.
- **Test:** the last part of `tests/checks/operator-clock.sh`.
- **Cost:** completeness stays unproven until a day after such a recovery.
- **Second pass:** another independent tester (a model instance) showed that the 10 minutes also admit a machine that is 180 s ahead of all survivors, after
  which acked readings stay `pending`. Every contradiction is now refused, and needs `--trust-local-clock`.
