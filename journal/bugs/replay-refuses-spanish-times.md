# `replay` refused `a. m.` and `p. m.`

- **Found by** a tester of file inputs.
- **Symptom.** "not a data row" for the times that Windows writes in Latin American locales.
- **Cause.** The parser replaced the literal text `a.m.`, without a space.
- **Fix.** It reads the letters as tokens, whatever separates them.
- **Test.** The row `Fecha` of `RISING_TIMES`.
