# `/api/v1/records` gave a limited token other owners' sites

- **Found by** an independent tester of 0.6.0 (a model instance). A logger had left the token's site, and the records of the sensor that stayed had its new site, owner and annotation.
- **Cause.** The route checked its selection, and the export then added the site's other devices.
- **Fix.** [One check of the output](../disclosure-check.md). If the site's devices fail it, the token gets the records of its own sensors alone.
- **Test.** The marker tests of `crates/pastnet/tests/gateway/disclosure.rs`.
