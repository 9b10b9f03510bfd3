# The verifier page

An exhibit's recipient is usually a lawyer, and both verifiers needed a toolchain and a terminal.

## How the code gets into a browser

| Option | Result |
|---|---|
| A third verifier in TypeScript | Not tried: a third copy of every rule, including the frozen ones |
| The program for WASI, with a shim | Not tried. It needs a C library for the target and a shim to audit, and returns only text, so the report would be read again unchecked |
| The library with a `FileSystem` trait, and a few imports written by hand | Chosen. The page passes a command line, so a new option costs one field |

Only two readers started threads, and each has a sequential branch now. Rayon falls back to the calling thread by itself.

Wrong guesses:

- That no `wasm-bindgen` would be linked. The ZIP library brings it for random numbers, and the first module did not instantiate. Those imports now throw.
- That the same code gives the same messages. A count above 32 bits gave another error, which the comparison with `many-excerpts` found. Counts now saturate.
- That `jiff` has a clock on every target. It has none without its JavaScript bindings, so the time is an import.

## Workers

A page from a `file:` address has no shared memory, so no threads. Ed25519 is the largest cost and needs no registry, so up to eight workers each decode the evidence and verify the signatures with
their first byte. They return keys of the verifier's cache, and one worker then does the ordinary verification. A lost shard costs only time. Dividing the pages instead would verify a shared seal in every worker.

Single runs of `tests/page/time_exhibits.py` on 12 cores of a machine with a load of 130 to 230 on 32. The history is `build_history --shape long --cells 1 --sensors 9 --full-sensors 3`.

| Exhibit, from the archive | One worker | With shards |
|---|---|---|
| A month at 10 s: 267,121 rows, hourly summaries, a decade of records. `pastnet-verify` takes 2.0 CPU-s | 7.4 s, 7.6 CPU-s, 255 MB | 6.8 s, 10.5 CPU-s, 251 MB |
| The same with a rating: 534,244 rows | 9.8 s, 10.4 CPU-s, 253 MB | 9.8 s, 13.4 CPU-s, 246 MB |
| A decade of a 15-minute counter: 346,992 rows, 74 MB | 116 s, 115 CPU-s, 386 MB | 61 s, 167 CPU-s, 441 MB |

The month misses its target of 3 s under that load, and the shards gain little there, although signatures are about 45% of the native profile. The module was not profiled. SHA-256 without
the processor's instructions and the browser's baseline compiler are the suspects. A decade at 10 s was not measured.

On 8 cores of an idle machine with 32, three runs of fca50875 met both targets. The history had the same shape, and finished months.

| Exhibit, from the archive | Wall time, s | CPU time, s | Largest process, MB | Target |
|---|---|---|---|---|
| A month at 10 s: 266,400 rows | 2.0, 1.9, 2.5 | 5.0, 4.9, 6.1 | 279, 277, 275 | 3 s |
| A decade of a 15-minute discharge: 345,080 rows, 71 MB | 24.7, 25.6, 30.2 | 110, 115, 140 | 1,268, 1,284, 1,165 | 2 minutes |

The decade took almost three times the memory of the earlier run. The cause was not traced.

## Text that imitates the verdict

The verdict is fixed text that the exit code selects. The verifier's messages are text nodes in small boxes, with invisible characters escaped and other scripts isolated. The message's white space collapses,
because a parser's error can quote line breaks. The report appears only if accepted, in a frame without scripts. That frame inherits the page's policy, which therefore allows inline styles.

## Distribution

The observatory is a party, so its gateway does not serve the page, and exhibits do not enclose it. A committed page would be 9 MB, and stale after each change of the verifier. It is therefore a release file
that anyone can rebuild. The build always compiles the standard library, so that a prebuilt one cannot change the bytes.
Linking its source into the workspace was not enough, and two directories gave two hashes: Cargo hashes that source's path relative to the sysroot. The output directory is therefore the sysroot, of the host too, since that library's build scripts enter the hashes.
