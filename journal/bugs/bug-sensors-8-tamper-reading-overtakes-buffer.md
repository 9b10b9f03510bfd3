# The tamper reading overtook buffered readings

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** A relay gave custody receipts in an outage and then lost power. After the enclosure was opened, the tamper reading was acked first, the cell declared the
sensor, and 3 of 7 earlier readings were `unverifiable,received_after_compromise`.

**Cause.** The sensor withheld the tamper reading only until the earlier blocks were acked *or in custody*, and in an outage blocks without a receipt go first.

**Fix,** in the firmware. Only acks release the tamper reading.

**What cannot be fixed.** Released firmware keeps its order. A relay gives its receipts before the enclosure opens, and anybody can forge them, so the stations do not
control the trigger. A cell could wait for the earlier indices before it declares, but one lost block would then suppress the alarm, and any bounded wait ends before some backlog.
With any firmware, readings that were evicted before the event depend on when their relay delivers them.

**Test.** `the_event_waits_for_the_acks_of_blocks_that_have_custody_receipts`.

**Cost.** During an outage no relay spools the tamper reading, so it is lost if the sensor is destroyed before the outage ends.
