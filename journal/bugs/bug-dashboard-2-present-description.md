# A report described a device as it is today

- **Found by** an independent tester (a model instance).
- **Symptom.** An exhibit of a past period gave the position and water right of a later amendment, and `verify` printed the later site.
- **Cause.** Both used the present definition.
- **Fix.** The report lists each position and set of attributes of the period, `verify` prints the sites of the range, and the example command names a requested site.
- **Test.** `device_is_described_as_in_the_period`.
- **Cost.** An earlier report with another description than the period's exits with 3.
