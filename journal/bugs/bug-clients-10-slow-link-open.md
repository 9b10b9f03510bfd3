# clients-10: `query` fails on a link of 64 kbit/s

- **Found by** an independent tester (a model instance).
- **Symptom.** With 2.5 MB of seals behind a shared link of 64 kbit/s and a queue of 1 s, one run failed after 71 s with three connections lost.
- **Cause.** The reader cannot tell a slow station from its own slow link, so it asks further stations for the same evidence. In a second run, two transfers shared the link,
  which dropped 1,712 packets. TCP aborted 8 connections for unacknowledged data. After 612 s the link had carried 4.9 MB, and the query had not ended. A lost connection
  discards its station's summary and the partial response.
- **Tried.** Counting a connection's progress below TLS, in case a record took longer than the idle timeout. A test through a proxy of 1,000 B/s passed without
  that change, because a station's records hold about 1,300 bytes. The second run included the change, which was then removed.
- **Not tried.** Asking no further station while evidence arrives would let one captured station hold every page by sending slowly. A fix needs the reader to compare
  its total throughput before and after a further request, and responses small enough to resume.
