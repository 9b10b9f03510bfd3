# A stored cosignature stopped the log after a restart

- **Found by** a tester of storage and file inputs.
- **Symptom.** The log never grew again if cosigners returned an old signature for an unchanged tree head.
- **Cause.** After a start the writer needs a majority's confirmation of its tree head, and it applied the age limit of published cosignatures to that.
- **Fix.** A valid cosignature of any age confirms the tree head. It is still not published.
- **Test.** `a_restarted_writer_appends_after_old_cosignatures_of_its_tree_head`, and the case `log/stored_cosignature_stops_log.py`.
