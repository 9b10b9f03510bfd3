# An old time confirmation applied to a later step back

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** A cell was once started with `up --confirm-time`. When its clocks later stepped back by 3 hours, to about that time, it acked at
once, and 10 of 10 readings verified with timestamps that were 10,800 s wrong.

**Cause.** `keys/confirmed-time` was never removed, and the station applied it every second while its clock was implausible.

**Fix.** The station removes the file durably when it first reads it, whether it needs it or not. The file has a new name, `time-confirmation`,
so one that an earlier release left behind is never read.

The signed form had the same fault: `confirm-time` sent every member the same signature, which a captured member could replay later. The signature
now names its station, and only that station sees it.

**Tests.** `local_confirmation_does_not_apply_to_a_later_step_back` and `confirmation_for_one_station_is_refused_by_another`.

**Cost.** One failed `open` per second. `confirm-time` of an earlier release is refused.
