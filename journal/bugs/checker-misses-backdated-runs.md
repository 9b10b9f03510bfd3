# The simulator's checker missed a backdated `received_at`

- **Found by** an independent tester (a model instance) of [the backlog in runs](../backlog-drain.md), before its release.
- **Symptom.** With 360 readings of a jam backdated by minutes in a history, the checker reported nothing.
- **Cause.** Only a heard block raised a reading's earliest reception above the time of its sample, and a run replaces its blocks.
- **Fix.** The first heard block or run sets it, unless a thief's block took that index's event.
- **Test.** `received_at_must_not_precede_the_first_frame_that_a_station_heard`.
