# Commands with the registry of year ten

After ten years, the basin's registry has 636,000 records in 610 MB, of which three quarters are monthly shifts and annotations. Every command parsed all of them and checked every signature,
and then downloaded its cell's 15,000 record ids from each of seven members, 3.4 MB.

## Options

| Option | Result |
|---|---|
| Check the signatures in parallel | Leaves the parsing, which alone takes 13 CPU-seconds in a development build, and 2 GB |
| Remember in each parsed record that it was checked | The simulator shares records between registries, so its stations would have skipped checks |
| One file for each cell | Operators copy `registry` between machines and into backups, and earlier releases read it |
| Load only the records that name the sensor | The local copy would no longer hold back a cell that omits a record, unless the selection repeated the rules of `list_relevant_record_ids` |
| **An index of each cell's lines and names, with a digest of the lines that were authorized** | Chosen. A registry without some cells is only an old registry, which every reader must handle anyway |

The index has a MAC under the reader key, and the file's inode, length and change time. A command that finds another file rebuilds it, and keeps each cell's digest, which tells
whether those lines are still the same. If the global lines have changed, no cell's count as checked, since they were authorized under those.

A reader now sends digests of its ids in up to 256 buckets, and gets the ids of the buckets that differ.

## What is left

- `add` places a sensor by the load of every cell, and checks its name against all, so it still parses the whole file. It needs a summary of each cell in the index.
- A station holds the text and the parsed form of each record of its cell. It needs only the header of a series record, and could serve the text from its log.
- The generator attests a cell's records once a month. Annotations that are signed one by one each get an attestation of 13 KB, which would make the file ten times larger.
