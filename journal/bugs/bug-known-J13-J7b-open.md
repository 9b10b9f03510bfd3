# Two limits of the change feed that stay open

**Found by** independent testers (model instances), as J13 and J7b. J13's designs were rejected from reading the code.

**J13: about 1,000 holes in one cell hold back the as-of time.** The stated time is true, but old. Suspended ranges are read again, one every 10 minutes.

- Reading them more often does not help alone. The replica no longer has a suspended range in memory, so it logs all of it as replaced, and every client would get
  those rows again each time. Suspended ranges also merge across the closed time between them, so one of them can be a sensor's whole history.
- A fix needs each hole's bounds and a digest of its rows, checked in batches without an update. Its lag would still grow with the number of holes, unless stations
  could list what has changed since a time.

**J7b: with `all_rows=true`, the feed misses omitted rows that arrive in a closed range.**

- The search for forks could cover undeclared sensors while a client asks for all rows. Stations would then scan every sensor's unsealed rows every 2 s, and one captured
  origin could make the gateway read any range again.
- The copy would still be incomplete. The search needs `k + 1` members to name a range, and the replica keeps about one omitted row for each certified reading, because a
  captured station can invent any number. `readings` and `export` with `all_rows=true` read the stations and have every row.
- A prototype searched for the forks of every sensor. The case J7b passed in 3 of 3 runs, also with six added rows. It was not kept, for the reasons above and two
  more, from reading the code. Every sensor's as-of time becomes that of the last search, which pauses 10 s after each find, so one captured origin delays it for default
  output too. A station also truncates its list silently, and every sensor's pending readings would compete in it with the forks of declared sensors.
