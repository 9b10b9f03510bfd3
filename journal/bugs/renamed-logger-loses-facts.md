# Another name for a new logger ended its meter's maximum flow

- **Found by** the author of the inheritance of facts, from the code.
- **Symptom.** After `add --update` gave only the new logger another site or variable, its total had no maximum flow.
- **Cause.** Such an amendment is a move, which is refused if it takes readings from a record. That check looked only at the records that name the logger, and not at those that it inherits.
- **Fix.** The check follows the chain of replacements, as totals do. The message names the rename that keeps the records.
- **Test.** `max_flow_of_a_parallel_meter_follows_its_register`.
- **Option that lost.** On paper: letting the fact follow the logger to the other site. That site's exhibit would have to disclose records and devices of the first.
- **Cost.** None.
