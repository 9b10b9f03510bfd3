# feed2-1: `replay` refused a new day whose first values equal the previous last ones

**Found by** an independent tester (a model instance), in a fix of this release.

**Cause and fix.** Two equal values counted as an overlap. It now needs three different ones; see [J25](bug-J25-repeated-replay.md).

**Test.** The last assertion of `script_cannot_replay_the_same_values_twice`, which was not run without the fix. The reproduction passes.

**Cost.** A shorter overlap is stored twice, and the test no longer requires its refusal. A second reader judged that weaker, and suggested two different values.
