# Ranges that never got their ack

In a [run with a million sensors](seen-within-30-s.md#a-repeat-with-a-million-sensors-had-a-biased-sample), 342 had acks for their later readings and none
for earlier ones. One cell of that scenario has two stations that inject candidates, send invalid shares and fake acks. A single such station in a cell did not
reproduce the symptom. Two did, in 1 of 21,000 sensors on 21 real stations. A trace of each sensor's requests and replies showed two causes.

**A livelock, fixed.** A gap report left a sensor with an old request that still had a range. Two slots refused that range, and one of the other five shares was invalid.
The origin counted `q` shares and sent an ack, which the sensor rejected. Failed backlog frames do not end a range, so the sensor kept repeating the request.
An origin now answers with a gap report if any slot refuses the range of a backlog's request for individual shares. That needs no new firmware.

**A delay, [fixed later](bugs/bug-known-J16-forged-receipt-delays-backlog.md).** A forged custody receipt extends a backlog frame's timeout to 48 s, and the retransmission can return to the same captured origin.
A sensor change ignored that extension with at most 32 buffered blocks, and avoided the origins that had timed out. It was reverted: with it the backlog of
`backhaul-outage-45m` took 612 s against a limit of 600, with or without the origin's change. It had passed that scenario on an earlier commit.

Each entry is one run of `fleet`: the sensors without all acks at its end; those with an ack at least 30 s behind a later reading's.

| Change | One of three cells has two such stations; 150 s | All three have; 130 s |
|---|---|---|
| None | 1; 25 | Not run |
| The sensor's | 1; 1 | 1; 2 |
| Both | 0; 0 | 0; 0 |

The origin's change alone, which is what remains, was not run with `fleet`; its evidence is the trace and a test that fails without it. The run with a million sensors was not
repeated, so it is not shown that these causes explain all 342.

**Wrong guess.** That the long timeouts were the whole defect. The simulator, with up to 500 sensors in a cell, showed only those.

**A gap in the tests.** `invalid_shares` inverts the same byte at every station, so two such shares cancel in an XOR ack.
