# A printed report lacked the marks of short stretches

- **Found by** an independent tester (a model instance).
- **Symptom.** The lanes of stretches under 1/1000 of the range were blank in a PDF.
- **Cause.** Such a mark was a path of length 0, which PDF renderers omit.
- **Fix.** Every mark is at least half a unit long.
- **Test.** `figure_has_exact_labels_and_no_mark_without_length`.
- **Cost.** None.
