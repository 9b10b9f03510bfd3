# Backlogs

## The problem

After `scenarios/backhaul-outage-45m.toml`, new readings were late for 38 minutes and the backlog took 51. Old frames used the top traffic class, one per
message and from each of three relays, and relays spooled every retransmission.

## Steps

The rates are backlog readings certified per minute in one cell on narrow links, after an outage of 10 or 15 minutes or in the first minutes after one of 45.

| Step | Rate | What the bytes showed |
|---|---|---|
| Old frames in a low class, under a window at the relay and the origin; deferred frames spooled once per block | 9,000 | Fresh readings were timely at once. An ack that came after the sensor's next attempt was lost, so a block travelled 2.3 times |
| Testimony for old readings is not urgent, and its delays are coded as differences | 9,000 | Testimony fell from 12.6 to 3.7 MB, and the rate did not move |
| The sensor sends fresh blocks first; readers follow incrementally | 4,000 | Heartbeats took up to 4 MB a minute: a follower wrote back one excerpt per sensor of each late testimony, and each was announced to six peers |
| Excerpts are announced late and in small numbers | 11,000 | Testimony was fetched in full for 2 MB a minute |
| Longer targets for the windows; a longer wait before testimony is fetched | 12,000 | No change in the full fetches |
| Spooled frames as streamed frames, without shares | 12,000 | A spooled block cost 28 B per peer instead of 46, which helps only after the sensors' buffers are empty |
| An origin stores a backlog's batch last | not measured to the end | No change in the full fetches |
| An isolated origin stores no streamed frames | 17,000 to 20,000 | Full fetches fell to a quarter |

**Wrong guesses.** Three attempts assumed that testimony overtook blocks which were on their way. The blocks were not on their way. For the first minutes of the outage sensors
kept streaming, each origin stored what its own radio heard, and repair later completed windows from those scattered blocks at some notaries only. One such reading spoils the short
form of a whole testimony.

## Result of those steps

New readings are timely again within 30 s of the outage's end, and within 60 s of the end of `overload-narrow`, which skips 40 to 125 samples instead of 6,860. The backlogs miss their floors:
14 minutes against 10, and 284 to 360 s on three seeds against 240.

Seven narrow links carry 13.4 MB a minute. Fresh readings take about 4.5 MB, half of it packet headers, because a sensor with a backlog asks for an ack with every frame. A block with a
window of 3 has 23 bytes and makes seven hops, and its testimony and its follower add about 80 bytes. So 252,000 readings need at least 7 minutes. The rest goes to point queries, to the second and third
relay's copy of each spooled frame, and to frames that an origin defers.

## One source and one window

The backlog then took 15 to 18 minutes. A temporary build counted every message on the uplinks by kind, station and half minute. All seven
links were full, at 13.0 MB a minute, and these are the means of the first 11.5 minutes of seed 0:

| Traffic | MB a minute |
|---|---|
| Saves of the backlog | 3.0 |
| Packet headers | 2.4 |
| The follower | 2.2 |
| Responses to point queries, as queued | 2.1 |
| Fresh frames, with their saves, shares and acks | 1.6 |
| Backlog frames from relays, in up to three copies | 1.3 |
| Testimony | 0.8 |
| Fetched testimony and repairs | 0.4 |

The windows at both ends let the backlog's class run empty, which left its share to point queries. The table has
the time until the backlog was seen, over one to four seeds. The steps are cumulative, and other changes to the follower and the sensor came in between.

| Step | Seconds | What the bytes showed |
|---|---|---|
| Before | 933 to 1,080 | |
| A relay skips what its own notary holds, and has its own order of sensors in periods of 15 minutes; no window at the origin | 747 to 773 | Each origin advanced at its own pace, so a sensor's windows had holes |
| One window per cell, and a sensor's frames to all origins together | 689 to 710 | Some origins queued for 14 s and others for 1 s |
| A window per origin again, with the spool waiting for the slowest | 760 to 809 | Every testimony was fetched in full for five minutes, for blocks that an origin alone had stored in the outage's first seconds |
| Deferred testimony requests the blocks that it lacks; fetched testimony overtakes the backlog's saves | 707 to 780 | A fifth of the saved frames were duplicates, from the ends of the periods |
| No periods, but readings of the last 20 minutes wait for a second pass | 829 to 924 | Probes during the outage had moved every frame to that pass, in order of time |
| No second pass for those | 617 to 654 | |
| Two unanswered batches instead of four; 2 repairs a second instead of 32 | 618 to 638 | |
| One-off reads get 1/64 of the backlog's share instead of 1/16 | 605 or less | |
| Fresh requests share packets; a sensor forgets its origins' backoffs after an outage | 628 or less | Headers fell from 2.8 to 2.3 MB a minute, but the time did not follow |
| A relay on standby leaves a queued backlog to the other | 611 or less | |
| Answers in 4.5 s instead of 6 | 576 to 599 | Fewer deferrals |
| The spool does not pause for frames from the radio | 573 to 582 | |
| Slots propose uncertified seals in turn, not all at the outage's end | 551 to 581 | Those took 1.3 MB |
| The final code, on five seeds | 558 to 584 | New readings are timely after 10 to 17 s |

Without the spool's wait for the slowest origin, two seeds took 628 s. With the spool ahead of frames from the radio, they took 614 and 618 s.
At a weight of 1/64, ten one-off readers got no whole response in two minutes, so a reader that has waited for 45 s gets 16 times that.

**Wrong guesses.** Point queries seemed to take a quarter of the link even at low weights, but the account counted responses that their readers
had cancelled. A longer queue, of 8 s, was meant to keep the links busy and was slower. Offering frames by their hashes was not built: the relay's own
notary answers the same question without a message.

**Roofline.** A block costs 137 B in six saves, 30 B from its relay, 20 B of testimony and 55 B for a follower of seven slots, which is 263 B with
headers. Fresh readings take 2.7 MB a minute, and 4.5 MB until their sensors' buffers are empty. So 250,000 readings need about 7 minutes, and the
last sweep half a minute more. Six minutes would need saves in which each slot gets only its own witnesses. A slot could then not repair a peer's
window, and a later whole block would be a second candidate of the same origin, so that was not built.

## `overload-narrow`

Its backlog took 300 to 460 s while the stations fetched each other's testimony, and the follower's write-backs filled the heartbeats. Logging the
arrival of each batch at each slot showed the first three causes. With those fixed five seeds passed, but a later build took 263 s on one.

| Cause | Fix | Alone |
|---|---|---|
| Testimony that queued behind saves started a backfill of readings that were queued too | A backfill needs a gap in the announcements | Without any backfill, three of four seeds passed |
| An origin dropped a batch after 25 s, and so never stored what its peers later did | 75 s for a backlog | Not measured |
| One peer stayed 10 s behind, because equal turns preserve a lag | Every other turn goes to the longest queue | No effect on the outage |
| Three copies of each retry took up to 5 MB a minute | A relay on standby forwards a quarter of them while 48 KiB are unanswered | With 16 KiB: 183 to 249 s, and 96% seen in one `burst-crash-narrow` |
| Urgent testimony took 1.4 MB a minute | None while the cell has a backlog and heartbeats queue for 700 ms | 149, 160 and 276 s, against 168, 216 and 268 |

The final code takes 158 to 219 s. Without the condition on heartbeats, one seed of the outage was timely again only after 91 to 100 s.

Two attempts failed. Dropping fresh frames after a queueing delay of 1 or 2.5 s caused retries through all three relays, and cut `burst-crash-narrow`
to 68 and 92% seen. Counting retries of 100 bytes as a backlog delayed the return to timely readings to 100 s.

## A small radio's backlog

In seed 93326 a sensor with 51-byte packets had 130 blocks to deliver after its last sample, one per frame, over satellite links. It had 400 s and
delivered 57. Only fresh frames taught it anything, and there were none. Its timeout stayed at 30 s from an earlier interference, although acks took
under 3 s. It kept choosing two captured origins, and a custody receipt held each such frame for a minute, in one of only two positions of its window.

The table has that scenario under 24 or 48 seeds. A run that passes ends when all is verified; the deadline is at 604 s.

| Cumulative step | Failed | End of the run |
|---|---|---|
| Before | 24 of 24 | |
| A frame that a later one overtakes by 6 s fails, and its origin is backed off | 8 of 24 | |
| An ack within 3 s corrects a timeout above 6 s | 0 of 48 | 411 to 582 s |
| The two frames go to different origins. Chosen | 0 of 48 | 363 to 497 s |
| The first two timeouts back their origins off too | 0 of 48 | 375 to 483 s, with a median of 411 instead of 458. Left out: under congestion a timeout says nothing about its origin |

Only radios below 144 bytes do this. With the first, second and last step on every radio, four seeds of `backhaul-outage-45m` took 543 to 603 s instead of 558 to 584, and
`overload-narrow` 155 to 207 s instead of 158 to 174. A large frame is expensive to repeat, and a backlog has only a few.

**Wrong guess.** That overtaking alone would free the window. With a short round trip both frames went to the same failed origin within its turn of 3 s, so
nothing was left to overtake. The directed test showed that; the scenario did not.
