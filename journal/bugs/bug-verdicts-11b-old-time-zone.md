# A local time was read in an old time zone

Found by an independent tester (a model instance).

**How it showed.** After another machine had changed the zone, `declare --at` with a local time was 7 hours late and tainted nothing.

**Cause.** The zone was refreshed only if the local registry had none.

**Fix.** Each command resolves local times after its refresh, from the same registry as its names.

**Test.** `commands_decide_from_the_records_of_the_stations` in `crates/pastnet/tests/second_machine.rs`.

**Cost.** One more round of requests per command. Not measured.
