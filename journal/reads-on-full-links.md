# Reads on saturated links

**Problem.** Under overload, after a burst and beside an injecting member, reads failed or lagged although the stations were intact.

**Method.** A temporary build printed the cell's bytes by kind every 20 s, each round of the follower, and why it fetched or wrote back. All figures are single simulated runs on narrow links, whose
seven uplinks carry 224 kB/s. Any change of a message's size changes a run, so a single pass proves little: `burst-crash-narrow-2` and `overload-narrow` both passed once after a change that only added
20 bytes to summaries. Most changes were not measured apart.

| Cause | Evidence | Change |
|---|---|---|
| One-off reads had weight 1 against 256, so a connection got no byte within its timeout | [Earlier trace](bugs/bug-overload-narrow-failing-reads.md) | An empty frame after 2 s without a turn |
| A congested follower fetches evidence in that class | In `burst-crash-narrow-2`, about 170 sensors stood still for 80 to 125 s, from a seal on | Weight 16 for all one-off reads. The rules for light and aged readers are gone |
| Large fetches in the follower's own class preceded its polls | Rounds took 25 s at 69 kB/s of excerpts | Only a fetch of up to 16 ranges has that class |
| Changes that no quorum needs were read during the overload | 675 ranges and 62 kB/s in 20 s | A tenth of their rate, without a burst, for 60 s after a slow proof |
| The follower wrote back each certificate that one slot listed, a round later | 10,000 to 64,000 excerpts in 20 s, which slots then announced and fetched | None if under `f` slots can have listed it, and otherwise after three testimony intervals |
| A slow follower has every slot push all testimony, 49 copies of each old reading | Read from the code | Another slot's testimony of a backlog is only announced |

## The link model hid progress

The model passes on whole responses. The simulator therefore failed a request after 20 s without a whole response from its station. On real processes the client's own 10 s applied to whole
responses, so a scenario failed every read whose response took longer. That probably explains most of the 7,532 final queries without a quorum at [four times the load](where-the-time-goes.md); that run was not repeated.
The model now reports arriving bytes, and the simulator applies the client's rule: 10 s without a byte on that connection.

No scenario was run with only that change. `burst-crash-narrow-2` had no failed read, so its gain is the product's. For `overload-narrow` both count: without the empty frames a starved connection
fails under either rule.

## Results

| Scenario | Before | After |
|---|---|---|
| `burst-crash-narrow-2`, seen within 60 s | 98.1% | 100% |
| `overload-narrow` | Failed reads on three seeds in five | No violation on seeds 0 to 2 |

## What remains

- A fetch for one missing excerpt returns all evidence of its range, about 1.4 KB. Beside an injector the follower still reads over 400 bytes a reading.
- `tests/known_bugs/limits/usage-growth.toml` still fails when simulated: the log peaks at 5, 13 and 21 MB by thirds.
- The drain of 72 hours was stopped after its first 50 s, in which rounds took under 2 s. Each evaluation of a range sorts all claims of the leaves that overlap it, which made
  the simulation several times slower than real time. So the lag of fresh readings is not traced, and the last change in the first table is not measured.
- Point queries are answered under overload, but with a p99 of over 200 s.
- The reader still asks further stations when its own link is the slow one ([clients-10](bugs/bug-clients-10-slow-link-open.md)).
