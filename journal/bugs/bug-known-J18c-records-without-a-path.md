# J18c: records that were requested without the exhibit's path did not renew it

- **Found by** the author of the fix of [J18](bug-known-J18-replaced-signers.md), as its open part.
- **Symptom.** After three signers were replaced, `verify --records` exited with 3 under the records for the exhibit's id, site or sensor.
- **Cause.** Only the exhibit's files told which pages were void, and a renewal had to start exactly where its page did.
- **Fix.** Given an id, `records` and the gateway take the ranges from the exhibit list, and add their current evidence if a replacement or a declaration exposes a key of the
  exhibit's time. A renewal may now start before its page.
- **Test.** The cases `renewed-by-longer-page` and `renewed-by-later-page`, and `tests/checks/known-bugs.sh --fixed J18c-id`.
- **Cost.** The list does not name the signers, so the file has the evidence of the whole exhibit. Above 32 MiB it has none, and the path is needed.

## A file for a site or a sensor cannot renew

Such a request names no time range, and the void summaries can be of any range of the past.

- Accepting the exhibit without current evidence admits `renewed-omitted-reading`: the holder of the retired keys signs summaries without a reading, dates them before the
  replacements, and gets "Accepted" for a lower total.
- Adding the evidence of all time, or of every listed exhibit of the site, gives the recipient readings that were disclosed to somebody else, or to nobody.
- Adding only current summaries, without excerpts, confirms nothing about rows that were unsealed in the exhibit. They are now in a leaf with later readings, and a summary has only
  that leaf's hash. It also lists the sensor's unsealed readings in the clear.

So the summaries must not become void. `exhibit` now hands each summary's digest and signature to a quorum, and `replace-station` asks the members that gave it a final list.
A member refuses those of a revoked signer, so `exhibit` warns if it has lost the race. The case is `tests/checks/known-bugs.sh --kind fixed J18c`.

- The quota is for each signer, not for each reader: most deployments have one reader key. A reader that uses it up leaves other exhibits where they were before, with a warning.
- Successors do not copy these files. An exhibit needs `k + 1` valid summaries, and the first signers to be replaced find the most holders.
- The signer cannot keep its own summaries: it is often dead, and it signs one for every poll.

## An exhibit from an archive

Its maker may never reach a station, so nothing could be handed over at the export. The gateway now hands over the signatures of each checkpoint's summaries before it stores
the checkpoint, under a quota of their own. Without a quorum's answer it stores nothing, and tries again in its next pass. The case is `exhibits/exhibit_after_replacements.py by_site archived`.

| Option | Result |
|---|---|
| `replace-station` reads the archive, as `recover-cell` does | Rejected: it needs every archive on every machine, and misses a checkpoint that is read before the revocation and stored after it |
| One quota with the exhibits | Rejected: filling a new archive would use it up |
| Store no checkpoint that the members refuse | Rejected: a full quota would stop the archive for two hours, which is worse than a request for other records |

It costs one request to each member for each signer of a checkpoint, so 35 of about 1 KB. The signatures of seals are not handed over: members list those of their own copies.

## No verifier can accept what the members did not keep

Let replacements retire the stations `R` within one key period. Let `E` be a genuine exhibit of that period, with a page of an earlier day that at most `k` stations outside `R` signed.
No member has kept the page's summaries, and the records `F` are requested for the site.

1. `F` has the registry and summaries of an empty range. It names no reading: the request has no range, and its recipient may hold none. The replacements list only roots of their own key periods.
2. So `F` is the same in two histories that differ only in whether the page's last seal, after which the sensor was silent, and its readings ever reached the cell.
3. In the history without them, the genuine exhibit is some `E'`. In the other, an attacker makes the same `E'` after the replacements. It needs the last keys of `R`, which a
   retired disk can hold, and at most `k` captured members.
4. A verifier sees `E'` and `F` in both. If it accepts every genuine exhibit, it accepts the forged one, whose total is too low.

With today's records file, and without a third party's timestamp on the digests, one of three things must therefore reach the verifier's inputs: the digests, through the members; the range, through the request for the records; or the refusal. The first is bounded, because a
replacement's record lists each digest and a member's disk is finite, and it needs a quorum with free space. Refusing the export instead would make every exhibit of over 4,096 pages impossible.
What remains is exit code 3 with the true statement that the newer records void signatures, and the advice to request them for the exhibit's path or id.
A signer's signature of one Merkle root over an exhibit's digests would lift the quota, but not the need for a quorum, and needs a new exhibit format.
