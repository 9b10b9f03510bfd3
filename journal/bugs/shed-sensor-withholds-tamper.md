# A shed sensor's tamper reading waited for the end of the overload

- **Found by** the author of the shedding, from the code.
- **Cause.** An opened sensor withholds its tamper reading until its earlier blocks are acked. All relays shed the same sensors, and a shed sensor gets no ack.
- **Fix.** A relay does not shed a sensor whose frames have started with no new reading for two minutes. An opened sensor takes no further reading. Its blocks are then a backlog, which
  the relay's window for each origin paces.
- **Options that lost, on paper.** Turns for all shed sensors: at a fourfold load their backlogs grow faster than the turns can take them, so a turn comes after hours. Recognizing closing blocks:
  a relay outside the cell lacks the sensor's layout, and so cannot parse its frames.
- **Cost.** A relay remembers a timestamp for each shed sensor. A sensor with a period of over two minutes is served late, and not shed. A forger who keeps sending fresh frames under the sensor's number
  keeps it shed, but could as well jam it.
- **Test.** `shed_sensor_reports_tampering_before_the_overload_ends`, whose first step shows that the sensors are shed, and `shed_sensor_is_forwarded_two_minutes_after_its_last_reading`. It was not run on real processes.
