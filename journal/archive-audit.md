# One check for the archive's audit and its readers

## Problem

Two single flipped bits stopped readers for good while the audit reported nothing.

1. An attestation can be archived twice, with different endorsers. The audit compared only the copy that the gateway held, and readers refused the whole registry for any bad object.
2. No signature covers the ranges of a checkpoint's page. A flip turned one sensor's number into another's. The audit checked signatures and coverage, and accepted it. Readers gave all summaries to the first range and none to the second.

Both had one cause: the audit had its own idea of a valid object.

## Options

| Option | Result |
|---|---|
| Add the missing rule, distinct sensors in a page, to the audit | Rejected. A shortened list of excerpts is the next gap, and each gap needs its own rule |
| A checksum alone | Taken for new checkpoints: zstd's frame checksum costs 4 bytes, and earlier readers verify it. It does nothing for stored ones |
| The audit runs the readers' code | Taken. Records go through `check_records`, and checkpoints through `SensorReader` and `evaluate_page`. The audit now evaluates every reading that it visits; that cost was not measured at full size |

## What is an intact copy

The first idea was to fall back from a damaged checkpoint to any older one. That is wrong: the older one can predate late readings, so a refusal would become a smaller total.
Only a checkpoint of the same seal and range counts. Likewise a record's copy counts only while its endorsers do.

The checksum was first fatal for readers. That made one flipped bit void every page of a checkpoint, where it had voided one, and a lost cell cannot repeat them.
Readers now take a page from such a checkpoint if its signatures hold, and fail only where it has none for the sensor. The audit replaces it either way.

Readers load 32 objects ahead, and failed for a damaged one that they never used. They now keep the error until the object is needed.

A replacement hides its checkpoint for good. So the audit does not replace one whose summaries are void, which a recovery can make valid again, nor one with valid signatures from before a recovery.
