# Receipts that no delivery follows (open)

This covers `forged-receipt-costs-proof` and `relay-loses-evicted-readings`. Both were found by reading the design, and now have expected failures. No fix was built.

**The lost readings.** Six hours at 10 s are 2,160 readings, and three days 25,920, for a buffer of 2,600 bytes. While no quorum is reachable, a sample beyond the buffer is either skipped, or exists only at the relays
that heard it. No protocol recovers it if those lose it. The sensor already keeps everything that it would keep without receipts, so refusing receipts would only lose the same samples in every outage.

**The lost proofs.** With a window length `L` above 1, the `L - 1` readings after any lost block lack a quorum of witnesses, because their windows hold its tag.

| Option, each examined on paper | Result |
|---|---|
| Keep and send the `L - 1` readings before the oldest block | Those then lack their proofs instead. Only the sensor's report of an ack would change |
| Authenticate receipts | Firmware 0.5 did. A captured relay has such a key, and an honest one can lose its disk |
| Give each unretained reading all its witnesses | That is `L` = 1, which an operator can choose. It triples a block's size in the spools, and needs a frame that changes `L` |
