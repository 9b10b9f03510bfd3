# A radio proxy without a key made a sensor drop readings

- **Found by** an independent tester (a model instance).
- **Symptom.** The proxy altered each frame's link tag and restored it in the reply. 34 of 91 readings were lost with all stations up.
- **Cause.** The receipt authenticated the frame's digest, which omits the link tag. The relay spooled a frame that the cell discards, and its receipt
  was valid for the intact one.
- **Fix.** The receipt's tag also covers the link tag. No release has the earlier tag.
- **Test.** `receipt_for_an_altered_link_tag_is_invalid_for_the_intact_frame`, which failed without the fix, and `--fixed copy9-1`.
- **Cost.** None.
