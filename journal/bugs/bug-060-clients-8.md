# `/api/v1/voided` gave a limited token another owner's meter and volume

- **Found by** an independent tester of 0.6.0 (a model instance). The site was shared, and the other owner's meter was void.
- **Cause.** The route had a check of its own, which looked at the site's defined sensors.
- **Fix.** That check is deleted, and the response passes [the one check of the output](../disclosure-check.md).
- **Test.** The marker tests of `crates/pastnet/tests/gateway/disclosure.rs`.
