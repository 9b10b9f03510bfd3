# The gateway disconnected a client that read slowly and steadily

- **Found by** an independent tester (a model instance).
- **Symptom.** A feed client that read 8 kB/s over loopback got 4.0 of 30.4 MB. The timeout for stalled clients had introduced this.
- **Cause.** Only a successful write restarted the timeout. Linux reports a socket as writable once about a third of its send buffer is free, which
  took this client over 60 s.
- **Fix.** A blocked write reads the connection's acknowledged bytes every second, and any increase restarts the timeout.
- **Test.** `write_stays_pending_if_the_client_reads_a_small_part_of_the_send_buffer` in `crates/gateway/src/write_timeout.rs`.
- **Cost.** One system call a second for each blocked connection. Only Linux reports the count. A client must still read enough in 60 s for its own
  kernel to reopen the receive window.
