# A long exhibit failed a policy that all its evidence met

- **Found by** an independent tester (a model instance).
- **Symptom.** With a delay of 12 hours, an exhibit of 150 days got exit code 3, although each seal was cosigned within a minute.
- **Cause.** The maker kept one tree head for each interval of up to a day. It does not know the recipient's delay, so any such interval fails some policy.
- **Fix.** Each entry keeps the first tree head of each set of cosigners.
- **Test.** The case `policy-hourly-seals`, whose delay is now 2 hours instead of 26, and `tests/known_bugs/log/long_exhibit_fails_policy.py`, with `strict` and `outage`.
- **Cost.** A proof has up to one tree head for each seal. That of 140 days of hourly seals has 1,221 bytes an hour, instead of under 360. No thinning can avoid that: with equal delays, leaving out any head raises the greatest one.
