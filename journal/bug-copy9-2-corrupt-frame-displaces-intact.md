# A frame with a corrupt link tag displaces its retransmission in the spool

- **Found by** an independent tester (a model instance).
- **Symptom.** With three members down and a corrupt last byte in 10% of the frames, 2 of 147 and 4 of 146 readings were lost. With those frames
  dropped instead, none was.
- **Cause.** From reading: `Spool::append` identifies a frame by its blocks. The corrupt frame makes them confirmed, so the intact one gets a receipt
  and is not stored.
- **Fix.** Open; no change was tried. A relay outside the cell cannot check a link tag, and storing every copy would let retransmissions fill the
  spool. A radio's own checksum drops accidental corruption.
- **Test.** The expected failure `copy9-2`.
- **Cost.** None.
