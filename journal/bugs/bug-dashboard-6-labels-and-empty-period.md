# A report rounded its axis labels and misstated an empty period

- **Found by** an independent tester (a model instance).
- **Symptom.** 98765431 was labelled 98765430, and an hour before the installation or in the future was given as 1 ms.
- **Cause.** The labels were 32-bit floats. The period was the time in which a device is both installed and complete, widened to 1 ms if there is none.
- **Fix.** The labels are the readings' own decimals, and such a period is the requested range.
- **Test.** `figure_has_exact_labels_and_no_mark_without_length` and `period_before_the_installation_or_in_the_future_is_stated_as_requested`.
- **Cost.** None.
