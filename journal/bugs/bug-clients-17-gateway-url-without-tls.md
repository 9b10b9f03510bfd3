# clients-17: `up` and `status` printed `http://` for a gateway with TLS

**Found by** an independent tester (a model instance).

**How it showed.** The printed URL did not reach a gateway with TLS on loopback.

**Cause.** The scheme depended only on the address.

**Fix.** It also depends on `gateway.toml`.

**Test.** `status_needs_no_coverage_file_and_prints_the_scheme_of_the_gateway` in `crates/pastnet/tests/status.rs`.

**Cost.** None.
