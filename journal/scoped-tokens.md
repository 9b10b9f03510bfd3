# An owner sees only its own sites

Every token read the whole basin, so a district that wanted to watch its own meters could also read its rivals'. The gateway has 24 routes, and each
handler had the whole registry and the whole replica.

## What a scope contains

| Option | Why not |
|---|---|
| A list of sensors | A device that moves takes its token to another owner's site |
| The sensors whose present description matches, as the `attribute` parameter does | A buyer reads the seller's whole past, and a moved device's earlier owner loses its own |
| Site names | A renamed site leaves the scope, and a new site with the old name enters it |
| **Each row by its device's description at the row's timestamp, and sites by stable id** | Chosen. It is the rule that already labels rows, and `--correct-past` hands over a history on purpose |

## How a route cannot forget it

| Option | Why not |
|---|---|
| A check in each handler | The next handler lacks it |
| Adding `site=` to each request | `sensor` and `site` select a union, and SensorThings, the map and errors have no such parameter |
| A registry without the foreign records | The definitions of many sensors are one signed record, and the replica labels rows with its own registry |
| **Two routers** | Chosen. Routes with the gateway as their state are behind a layer that refuses limited tokens. The others have no state, and get a `View`, whose catalog lists only the scope and whose reads are clipped to it |

The view still hands out the registry for labels, and a cell's snapshot to the feed and the summaries. Types do not protect those, so one test takes the
paths from the OpenAPI document, fails for a path without requests, and searches every decoded answer for planted names and values.

## Leaks that filtering rows does not stop

- The feed's cursor had the number of sensors of each cell, and the map's `layout` the number of all records. Both now derive from the scope alone.
- The feed named every amended sensor of a cell in `removed`, selected or not. It now names only those that a record has ever put in the scope.
- `no_quorum` errors list stations with their addresses. The message is replaced in one place, after the handler.
- A stream selects its ranges once. The writer therefore checks each reading again, with the registry that labels it.
- A counter's total divides the difference across a change of owner. Clipping would give a wrong total, so it is refused.
- An exhibit is invalid without all amendments of its devices, which name the next site and its coordinates. Withholding them would let the observatory hide a
  move, so the gateway refuses such an exhibit.

## Revocation

The gateway calls `stat` on the token file for each request and before each poll of a connection that is sending a response. A timer alone would let a fast client finish
its download after `revoke` has returned. Revoked entries stay in the file, so that revoking the last token does not reopen the gateway to its local user, which may be a proxy.
