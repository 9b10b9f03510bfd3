# Half the backhaul's bytes

## The problem

A reading cost 301 bytes between the stations in the simulator, and 318 on real processes. Six copies of each block were half of that, and most of each copy was
witnesses that only another slot can check.

The figures are from the simulator's account by kind: 14 stations on cellular links, 1,866 sensors at 10 s, no fault, one seed. All sensors have the same index, which
favours the headers and the testimony. Unrelated indices would cost an estimated 18 bytes more in saves and relays' lists, and 20 in testimony.

| Step | Kind | Before | After | Total |
|---|---|---|---|---|
| Frames sorted by sensor, headers in bit columns, no link tags | Saves | 159.5 | 137.2 | 279 |
| No answer to a batch of up to 2 KiB without a request | Packets | 69.7 | 64.4 | 272, which deployed firmware costs |
| Split blocks | Saves; packets | 137.2; 64.4 | 57.8; 56.8 | 185 |

The rest is 36 from the relays, 20 of testimony, 8 of heartbeats and 5 for acks. **The goal of 150 is missed.**

On real processes, `tests/field/measure.py --profile cellular --mtu 1500 --duration-s 370 --warm-up-s 100` gave 195.4 bytes, 100% seen in time and a p99 of 30.1 s, in one run.

| Sample period | Before | After |
|---|---|---|
| 1 s | 541 | 457 |
| 15 s | 653 | 591 |
| 60 s | 1,192 | 1,136 |
| 15 minutes | 5,305 | 5,302 |

Those sensors ask for an ack with every frame, so only the columns help them. At 15 minutes that is **no gain**: heartbeats, testimony and their packets dominate.

## What an ack of a split block means

| Option | Why it was or was not taken |
|---|---|
| `q` slots hold their own witnesses | Two lost disks and two slots that missed the block leave three |
| All `n` slots hold theirs | One dead member stops every ack, and two captured ones with two lost disks leave three again |
| `q` slots hold the certificates. Chosen | It is what the witnesses were for. The sensor keeps its blocks until then, and repeats them whole if the ack fails |

The readings just before a request have no certificates yet.

| Option | Why it was or was not taken |
|---|---|
| The slots hold their shares until the certificates arrive | 20 s for a regular request, and 5 s after a gap, which exceeds a sensor's timeout |
| Every request repeats the last blocks | 2.4 radio bytes a reading, where 1 is left. Only unplanned requests do that |
| The ack covers only older blocks | Saves an estimated 11 bytes, but changes how a sensor releases its buffer and repeats requests. Not built |
| The sensor flags the last `L` blocks as whole. Chosen | It costs one of the gap check's five bits |

A gap check no longer covers witnesses, so a captured origin can alter them unnoticed. The next origins report a gap when the certificate is overdue.

Deployed firmware's digest covers all witnesses. A slot with the certificates could take that digest from the origin unchecked, but the origin would have to collect
each block's digest from the other origins. That is an estimated 45 bytes and a further round trip, and a withheld digest makes the sensor repeat its range. It is not built.

`sensor.disable_encryption()`, or `--plain-values`, gives frames of version 2, whose blocks travel whole.

## Not built

| Option | Estimate | Cost |
|---|---|---|
| Testimony every 10 s, by `testimony_interval` | 15 bytes | Up to 5 s on a p99 that has less than 1 s to spare |
| No link tags from relays on standby | 8 bytes | A frame that one relay misses waits 10 s for a gap report |
| Relays' lists in columns | 3 bytes | A relay would have to know the cell's release |
| A relay holds requests until its batch leaves | 70% of their packets, at other periods than 5 to 10 s | |
