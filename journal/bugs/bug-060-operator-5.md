# A plain `query` published an interrupted `key revoke`

- **Found by** an independent tester of 0.6.0 (a model instance). The revocation voided a later, acknowledged declaration, and 6 of 6 tainted readings became `verified` for every reader.
- **Cause.** A commit put every final change into `registry` at once. Only sessions discard a stale revocation; readers loaded it and wrote it back. So would a machine with a copy of the file.
- **Fix.** A change enters `registry` when it is published. Readers leave out whatever the outbox still holds, which covers directories of 0.6.0. The exception is a change of members with the final changes before it,
  because no reader may go on trusting a retired station.
- **Cost.** While a published change stays queued, because one cell is down, that machine's readers fetch it from the stations in each run.
- **Test.** `reader_neither_applies_nor_publishes_a_queued_revocation`.
