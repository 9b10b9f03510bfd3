# An exchange of devices loses a replaced shift or rating

- **Found by** an independent tester (a model instance).
- **Symptom.** Two shifts had one start, the devices were exchanged, and the later shift was withdrawn. The discharge was 10 instead of 11. With
  ratings the site had no discharge.
- **Cause.** A site's entries hold only the winner of a tie, so the loser is neither copied nor counted by the refusal of clients7-5.
- **Fix.** Open. The only attempt is the one that last9-2 describes.
- **Test.** The expected failure `last9-3`.
- **Cost.** None.
