# A jam that spans the replacements of three declared stations (open)

**Found by** the simulator, as the case of that name. A jammed sensor tags with the keys that it has. Three of those belong to declared stations, so four slots can check a witness, and a certificate needs five.

| Option, each examined on paper | Result |
|---|---|
| Successors use the declared stations' secrets | Those stations' captors and two captured members then forge readings, within the fault budget |
| A successor vouches once `q - 1` slots have | Four captured members, or two and two found disks, then forge readings, where that takes five now. A declaration would not reach the successor's testimony |
| The sensor holds keys of future members | It must tag for each of them from the start: 144 bytes of state and one more witness each, and a jam can outlast any number |

Each sound rule needs valid witnesses under keys of `q` slots that no declared station has had, and the sensor cannot get those in a jam.
