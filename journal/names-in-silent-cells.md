# Ids and sites in cells that do not answer

A sensor's id and site are stored only in its cell. Release 0.6.0 added sensors beside a cell without a quorum, and so [made two sensors with one id](bugs/bug-060-operator-1.md)
and [sites whose cells did not list each other's meter](bugs/bug-060-operator-2.md).

| Option for new ids | Result |
|---|---|
| Require a quorum of every confirmed cell | Chosen. `add --offline` already queues rows for that time |
| Queue the rows and exit with 0 | Lost: the command would not have done what it says |
| Give each id a home cell by its hash | Lost: existing ids have no such record, and an outage would still stop a share of the additions |

| Option for existing deployments | Result |
|---|---|
| Every read needs every cell | Lost: one cell would stop all reads |
| Every read asks every cell, and needs only the known ones | Chosen. `query` skips it for ten minutes after all have answered, because it otherwise loads only its own cells' records |
| Sign the missing device lists | Chosen too, in `publish`. Only this protects a machine that never hears the other cell, and the verifier of an exhibit |

Until that `publish`, a machine that has not heard the other cell since the split still omits its meter during that cell's outage, with a warning.
Two sensors with one id at different sites have no list in common, so for them that also holds afterwards.
