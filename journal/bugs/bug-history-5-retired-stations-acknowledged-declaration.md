# Replaced stations completed the quorum of `declare`

Found by an independent tester (a model instance).

**How it showed.** On a machine whose registry predated three replacements, those stations and two members acknowledged a declaration that
the five other members lacked.

**Cause.** The writer takes the members from the local registry, which `declare` did not refresh.

**Fix.** `declare`, `withdraw` and `publish` refresh first, so one current member among those that answer corrects the list. If that refresh
has no quorum, `declare` must repeat it after the write before it succeeds.

**Test.** `retired_stations_do_not_acknowledge_a_write` in `crates/pastnet/tests/second_machine.rs`.

**Cost.** That of the refresh.
