# records-1: `records` failed once a device of the exhibit was void

**Found by** an independent tester (a model instance).

**How it showed.** After `key revoke` had voided a thief's device, `records EXHIBIT` said that the exhibit had a sensor that is not in the registry. The recipient could not learn of the revocation.

**Cause.** The check for an exhibit of another deployment required an effective definition, and the records were selected by site, which a void device lacks. With such a file, the
Python verifier then rejected the exhibit, while the Rust verifier exited with 3.

**Fix.** A void definition passes the check, and the file has the records of every requested sensor. Both verifiers exit with 3.

**Tests.** `records_tell_the_recipient_that_a_device_of_its_exhibit_is_void` in `crates/pastnet/tests/revocation.rs`, and the exhibit case `device-voided-since` for both verifiers.

**Cost.** None.
