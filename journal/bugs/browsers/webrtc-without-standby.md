# A WebRTC listener was left without a standby, sometimes unawares

**Found by.** A model-run test of the browser client in Chromium.

**How it showed.** The next loss of a server cost 2 to 3.7 s: after a restart of the only other server, after 25 s without a path to the standby, or if that path was out during the join.

**Cause.** A listener was asked to move only when its standby's node was gone. A standby that dropped a player told nobody.

**Fix.** The owner asks it to move when a better standby has appeared, or when the standby reports that it has dropped the player. The client connects again if an offered standby was not reached in 4 s, and doubles that wait each time.

**Cost.** One more message between voice servers. Listeners of a lone server reconnect, within 4 s, when a second appears. Not measured under load.

**Test.** `recovery.test.ts`: three tests.
