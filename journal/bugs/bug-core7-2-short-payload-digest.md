# A forgery with a colliding digest hid a verified reading from paging (core7-2)

**Found by** an independent tester (a model instance).

**Symptom.** A thief sent a reading again with a payload whose hash had the same first 4 bytes. If a page of `readings` ended at the forgery, no page had
the verified reading, and that reading's Observation id returned the forgery.

**Cause.** `ReadingKey`, which cursors and Observation ids encode, had 4 bytes of the hash.

**Fix.** It has 16, which begin with the same 4, so the order of pages is unchanged. A short key of an earlier release matches by prefix. As an id it names
the best proven match. As a cursor it continues after its one match; with several it gets 400, because skipping them could lose a row and sending
them could repeat one.

**Test.** `a_forgery_with_a_colliding_digest_takes_no_page_position_and_no_observation_id`.

**Cost.** Every Observation's id grows by 24 digits, so a client that stores Observations by id has an upgrade step. Short ids for certified readings
alone would have changed each id at its certification.
