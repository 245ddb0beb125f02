# A far phone that had not reached its standby lost over 500 ms

**Found by** `drill fuzz --failover`, seed 41010.

**How it showed.** The standby had restarted, and the listener's hellos to it were lost for a while. When the server then died, the gap was 0.5 to 0.9 s.

**Causes.** The next hello was up to 500 ms away. And a welcome dates audio from the first hello, so all of it looked too old until a ping had come back.

**Fix.** A listener who needs a standby that is overdue repeats the hello at once, with a ping behind it. The server keeps a standby's welcome for 2.5 s despite that ping, in case the welcome is lost.

Schedule 947 then showed two more faults. A spare that had answered was dropped in favour of a mute standby, and a new standby was dropped for the spare before it could answer. The spare is now kept until the standby answers a ping.

Schedule 50011 showed a last one. If the address changed during the handshake, the welcome kept going to the old one for 1.5 s. Such a standby is now dialled afresh (`SpareTest.aStandbyWhoseWelcome…`).

**Tried.** Keeping the spare without pinging the standby afresh: an outage of the listener's own link then counted against the standby.

**Cost.** One more hello and ping for each round trip, while a standby is needed and has not answered.

**Test.** `SpareTest.aFarPhoneThatHasNotYetReachedItsRestartedStandbyLosesUnder500Ms`, at nine moments. Under other dice, 15 runs of 27 missed before, and none of 180 after.

**On real processes.** Twelve listeners with a round trip of 200 ms could not reach their restarted standby, until their server was killed. In four turns, none of the 48 gaps was over 500 ms, and the worst was 380.
With the repeated hello and its ping taken out of the SDK, 23 were, and the worst was 764. The faults of schedules 947 and 50011 were not tried.
