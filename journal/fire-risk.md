# Fires and lost regions

## Problem

Members came from seven different areas, but at random within them, so three could stand at the point where three areas meet. Half of all fires with a
radius of 30 km stopped some cell of 300 stations on 111 km by 111 km. Replacing such a fire's 60 stations took 60 commands in an order that the operator had to work out.

## Placement

Simulated annealing swaps members of one region between cells, so every earlier guarantee about regions and reliability holds unchanged. A station is a bit mask over
4,096 fires, and a cell's cost is a bit-sliced count of the fires that reach three members. An exact term, the smallest disc around three members, keeps
the 20 km promise independent of the sample.

On four random layouts, 10,000 independent fires of 30 km stopped a cell in 1.75, 0.42, 0.60 and 3.57% of the cases, and none of 20 km did. That was the first setting of the
temperature and of the 2,000 swaps per station; no other was tried. Swaps across areas, and with relays, were not needed for the goal of 5%.

The centres cover the bounding box. All discs that reach a station would be the more natural set, but it has 2.3 times the area, mostly at the edge where no cell can
be stopped, and so flatters the figure. The report uses 16 times the search's fires, because the search fits its sample.

The capture probabilities still assume uniform capture, which does not depend on who shares a cell.

## A relay as the successor

| Option | Why not |
|---|---|
| Give the slot to the relay's identity | The registry tells a station from another with its id by the issue time that it shares with its slot's record. The relay would need the slot's secret installed by hand anyway |
| Retire the relay, and give its addresses to a new identity | Its spool holds exactly the readings of the fire that no quorum has saved |
| **Chosen:** a new identity on the relay's host, at further ports | It costs a firewall rule and 20 MB |

A replacement used to move every sensor's coverage to the successor. It now follows the mast: the successor if it is within 100 m, or else another station there.

## Resuming

A plan file would be one more stored format, and would not reach a second operator's machine. The registry already says which stations are revoked or replaced. What it cannot say is
whether a silent station in the area is a successor that nobody has installed yet, so a successor of a station that was revoked for the same reason is skipped.

## Adding sensors beside a stopped cell

`add` needed every cell because ids are unique across cells. It now takes what the stopped cell's survivors know, which with three survivors is every acknowledged record.
With fewer, an id that another machine added there can be added again. That gives namesakes, as two concurrent additions already could.
