# Write-ahead log

**Problem.** A torn tail is normal after power loss. Corruption of committed records is not: the notary may have lost a vouch, and
must then copy from `q` intact peers. Taking a torn tail for damage would deadlock a cell after a total power loss, because no disk
would count as intact. Taking damage for a torn tail would break the quorum argument.

| Option | Fault |
|---|---|
| Stop at the first bad record | Silently drops everything after one corrupt byte |
| Damage if a valid record follows the bad one | The sectors of one commit persist in any order, so this reports torn tails as damage |
| Flag the first record of each commit | Misses corruption of the last commit |
| **Chosen:** write a marker with the sequence number after each sync | One more 20-byte write per commit and no more syncs. Corruption of the last commit is missed only if its marker was lost too |

Skipping a corrupt record means searching for the next header, and peers choose the payloads that are searched. Each header therefore
starts with a random per-file salt XOR its offset. The salt is in the file name, where a bad sector cannot destroy it.

After a failed fsync, Linux can show data that it will never write, and a later fsync succeeds. The in-memory file system models
that, and recovery rewrites everything after the last marker before it syncs.

The planning measurements gave 0.17 ms for a sync of overwritten blocks and 0.5 ms for an append. Small commits therefore write
zeros ahead. Commits above 64 KiB append, because the zeros would double their writes.
