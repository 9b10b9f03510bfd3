# After a recovery or a replacement, spools stopped draining

- **Found by** a new tester of 0.6.0 (a model instance). After `recover-cell` of three members, 45,182 of 575,200 spooled readings had verified after 20 minutes, with idle stations. One replacement and two members that were
  down for 60 s did the same, and so did ten stolen sensors (core2-3).
- **Cause.** Stretches ignore inherited secrets, so only four members vouched, and their open vouches made them report `is_busy`. The relay waited for five idle slots without a timeout, and meanwhile sent no whole frame,
  which alone could complete those vouches.
- **Fix.** After two minutes without `q` idle slots the relay returns its batches to the spool, and sends whole frames until a probe finds `q` idle slots. The tester's case then verified all 575,200 in 303 s; its control takes 150 s.
- **Not done.** Stretches still ignore inherited secrets, so such a drain is slow. With one replacement all readings verify, but 821 to 992 frames were still spooled after 500 s. The variant with stolen sensors passed once.
- **Test.** `spool_drains_through_the_origins_if_the_slots_stay_too_busy_for_stretches`.
