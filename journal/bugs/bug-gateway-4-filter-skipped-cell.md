# The gateway answered 200 without a named sensor

Found by an independent tester (a model instance).

**How it showed.** With `variable`, a named sensor of a cell without a quorum was left out of a complete-looking answer.

**Cause.** Only the cells of the sensors that remained after the filters were attested, and the filters had used the old registry.

**Fix.** The cell of every named sensor is attested, until the names resolve to no further cell.

**Test.** `crates/pastnet/tests/gateway/selection.rs`.

**Cost.** Such a request gets 503 while that cell has no quorum.
