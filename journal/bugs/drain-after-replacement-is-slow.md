# Stretches ignored inherited secrets

- **Found by** a tester. After a recovery of three members, 575,200 readings took 303 s instead of 150.
- **Cause.** A successor checked a stretch only with its own secret. The other four slots vouched until their quotas were full, and after two minutes the relays fell back to whole frames.
- **Fix.** A successor also tries its inherited secrets, under the rules for windows. Those need other slots' testimony, so it vouches at the relay's repetition, which busy slots no longer hold back.
- **Rejected.** Storing the readings at the first copy: whoever finds a retired disk could fill the successor's quota.
- **Test.** `stretches_get_certificates_that_need_the_inherited_secrets_of_three_successors`.
- **Cost.** Each stretch is sent twice, 40 s apart. With five successors no slot testifies first, and the frames go whole.
