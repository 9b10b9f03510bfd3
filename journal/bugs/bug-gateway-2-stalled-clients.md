# A client that stopped reading was never disconnected

- **Found by** an independent tester (a model instance).
- **Symptom.** 1,024 such clients stopped the gateway, and each feed client kept 30 MB.
- **Cause.** The timeout ended only the producer of a streamed body, and a buffered body released its permit before it was sent.
- **Fix.** A write that is blocked for 60 s ends the connection. A feed response or page above 1 MiB keeps its permit until it has been sent.
- **Test.** `connection_of_a_client_that_stops_reading_is_closed` in `crates/gateway/src/server.rs`.
- **Cost.** Slow clients of large responses count among the 64 concurrent reads.
