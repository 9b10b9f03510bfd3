# The feed and SensorThings called a variable complete without a cell

Found by an independent tester (a model instance).

**How it showed.** The gateway had missed a rating of a cell that was now down. `Observations` answered 200 with half of the rows, and
`changes?variable=` named no cell without a quorum.

**Cause.** Both chose their cells after they had filtered the sensors by the old registry.

**Fix.** The feed selects the cells of all named sensors, or every served cell if none is named. A collection of Observations that spans
datastreams is `pending` for each of its cells that gave no proof before the filter.

**Test.** `crates/pastnet/tests/gateway/selection.rs`.

**Cost.** The top-level `Observations` answer 503 while any cell has no quorum, also with a filter on one datastream.
`Datastreams(ID)/Observations` does not.
