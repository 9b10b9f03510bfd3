# records8-2: `publish` contradicts its own earlier definition of a device

[Unsigned rows](queued-rows.md) have ended this: no definition is dated again.

- **Found by** an independent tester (a model instance), in the fix of [J27](bug-known-J27-queued-device-blanked-total.md).
- **Symptom.** A site's second device reaches one station, which then stops. Over a minute later `publish` dates the device anew. If that station returns before the
  attestation, `publish` exits with 1 and blames another machine. The next `publish` adds the device under a new number. No reading is lost.
- **Cause.** `update_installation_times` signs a second, unequal definition of the id if the stations that answer lack the first, and a cell attests neither of two.
- **Why it is open.** A client cannot tell whether an absent station holds the first definition. These designs were considered, and none was built:

  | Design | Fault |
  |---|---|
  | Keep the time unless every member answers | J27 returns whenever one station is down, and takes a site's past coverage |
  | Always take a new number | The first definition becomes a silent namesake at the site when its station returns |
  | The cell attests one of the two definitions | It changes a rule of the stations, and members that saw different ones can split their votes |

  The fix of J27 stays, because a wrong coverage is worse than a command that has to be repeated.
- **Test.** `tests/checks/known-bugs.sh records8-2`.
