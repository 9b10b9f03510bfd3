# A range filter misplaced an Observation id of 0.4.0

- **Found by** an independent tester (a model instance).
- **Symptom.** `$filter=id gt 'ID'` returned the Observation of that id, and `le` omitted it.
- **Cause.** The fix of core7-2 lengthened the ids, and treated a short one as equal to its extensions only for `eq` and `ne`.
- **Fix.** `gt` and `le` compare with the greatest extension of a short id. `lt` and `ge` were right.
- **Test.** `a_forgery_with_a_colliding_digest_takes_no_page_position_and_no_observation_id`, which failed without the fix.
- **Cost.** None.
