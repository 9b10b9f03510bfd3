# Assigning sensors to cells

## Problem

A relay needs `n` backhaul connections for each cell whose sensors it hears, and its batches shrink
as the number of those cells grows. Cells also need equal load, since the busiest one sets the limit.

## Options

Measured with `pastnet init --stations 300 --sensors 40000 --dry-run`.

| Assignment | Readings/s per cell | Most cells at one relay |
|---|---|---|
| Greedy: visit sensors in the spatial order of their nearest relay, stay in a cell that the relays already serve until it is full, then take the least loaded | 95.2 to 95.4 | 8, the limit |
| Recursive bisection by expected load, each sensor placed at the centroid of its relays | 95.2 to 95.3 | 4 |

The wrong guess was that one greedy rule could serve both the first plan and later additions. It
balances load, but some relays ran into the limit of 8 cells. The likely cause is that it finishes
partly filled cells with sensors from wherever the traversal has reached.

## Choice

Bisection makes the first plan. It gives 5 cells per relay for 1,000 stations and 1,000,000 sensors,
and for the 1,328 real USGS stream gauges of New Jersey with 5,000 sensors. The greedy rule remains for additions,
because a sensor cannot change its cell: its keys and its id belong to that cell.

Cells are disjoint, so `N mod n` stations only relay. Overlapping cells would use them, but one
captured station would then count in two cells. With disjoint cells the capture probability has an
exact recurrence, which a test compares with exhaustive enumeration. It assumes uniform capture.
Region-aware placement helps against a local captor, and the printed figure takes no credit for that.
