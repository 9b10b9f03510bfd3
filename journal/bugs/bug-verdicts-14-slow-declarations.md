# A cell declared only two forked sensors a second

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** Of 200 restored sensors, the last was declared from 94 s after its fork. The clones' readings until then stayed verified.

**Cause.** A slot confirmed four suspects and sent four messages a second, and a case needs two. Each message had up to four signatures, and each of those a key proof of 704 bytes.

**Fix.** A slot sends one compressed batch a second, in which each key proof takes space once. A batch has up to 256 signatures, or 32 while heartbeats queue. The detector
confirms up to 128 windows a second.

**Test.** `hundreds_of_forks_are_declared_within_half_a_minute`.

**Cost.** The backhaul message for alarms has changed. The rate is still bounded, at 64 sensors a second.
