# Two machines can confirm different definitions of one cell (open)

- **Found by** a review of [the confirmations](../confirmations.md). It has not been seen.
- **Cause.** Machine A decides to confirm its definition and stalls. B's definition arrives, and a `migrate` reads both and stalls. A confirms and adds a sensor. The confirmation of `migrate` then displaces A's cell.
- **Designs that were rejected,** none of them built:

  | Design | Why not |
  |---|---|
  | A's own confirmation outranks that of `migrate` | The two stalls in the other order then displace B's cell |
  | `migrate` reads again before it writes | It can stall after that read too |
  | `migrate` confirms no cell with two definitions | Safe, but two ordinary concurrent additions would leave a cell that never gets sensors, cannot be removed, and whose quorum every later `add` needs |

- **What is left to try.** The registry is a set, so no rule over it can tell which confirmation came first. A fix needs ballots: `migrate` would first publish a numbered intent, read again, and confirm what an earlier ballot may have confirmed. Both verifiers would have to rank confirmations by ballot.
