# A late hello ended a listener's standby without a word

**Found by** `drill fuzz scenarios/failover/long-stalls.toml`, whose seed 3 heard again 1,421 ms after a stall, against a limit of 1,000.

**Cause.** In a long stall a listener gives up its hello to a standby, and sends another. The link releases both at once, and they can change places. A server keeps the session that it opened last,
and closed the other silently. So the listener had a welcome for a session that was gone, and took its cell for one that answers and delivers nothing. If its server died at such a time, the gap was 1,138 ms.

0.2.0 closes that session in the same way, and its seed 3 passed by luck. Seeds 51 to 250 pass on both builds, with worst gaps of 582 ms on 0.2.0 and 451 on this one before the fix.

**Fix.** A session that has only just begun is sent `End` with `UNAVAILABLE` when another of the same listener takes its place. Seed 3 now takes 479 ms. The scenario passes on real processes, but the race was not staged there.

**Cost.** One datagram, and up to eight repeats, when two hellos follow each other so closely. None otherwise.

**Test.** `SpareTest.aStandbyIsDialledAfreshWhenAHello…`, and `FailoverScenariosTest.aPhoneHearsSoonAfter…` for that seed.
