# A one-day shift ended the standing shift for good

- **Found by** an independent tester of 0.6.0 (a model instance). A total of 5,480.6 ft3 became 7,280.6, and the preview said nothing.
- **Cause.** A superseded record never applies again, and the command signed only the temporary one.
- **Fix.** It first signs a continuation of each rating and shift that applied at the temporary record's end, and the preview shows them. Two refusals keep a continuation from surprising: withdrawing its original, and a new record that it would cut short.
- **Options that lost.** Letting a superseded record resume, as in version 4, would change the rows of every deployment with stored records. A plain refusal needs the old rating's file again.
- **Cost.** Up to one more record for a shift, and one for each of a rating and its shift. Later rows name the continuation in their `rating` column.
- **Test.** `temporary_rating_or_shift_leaves_later_rows_and_exhibits_as_they_are`.
