# A maker removed a reading with summaries from before its arrival

- **Found by** an independent tester (a model instance).
- **Symptom.** An accepted exhibit lacked index 8, whose millisecond had a page of its own.
- **Cause.** A page was complete once its as-of time passed its end, whatever was on its way.
- **Fix.** An index that is skipped across pages gives exit code 3, unless those pages were signed 60 s after the next reading's receipt. Comparing
  neighbouring summaries was rejected, because the maker chooses their ranges. A missing tail cannot be detected, so the last line of `verify` now
  names the as-of time.
- **Test.** The cases `spliced-early-summaries` and `lost-reading` in `crates/exhibit/tests/cases`.
- **Cost.** An exhibit from an archive is not accepted if a reading was really lost at the end of a checkpoint. One from the stations is.
