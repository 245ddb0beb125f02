# A listener whose UDP was blocked took 5 s to turn to WebSocket

**Cause.** When its audio stopped, the client asked its server for a status. That came by TCP, so the client took the silence for the speaker's, and waited for ICE to give up.

**Fix.** A status says how many packets the server has sent. If the count rises by five between statuses and the browser has received none, even 200 ms later, the link is given up as `udp_blocked`.
In Chromium the listener was on WebSocket after 762 ms, in one run on a busy machine.

**Rejected.** Comparing the server's RTP timestamp with the last one played needs only one status, but what is played depends on the audio element, and what is received does not.
A shortfall of packets within one status would take ordinary loss before a pause in speech for a blocked network.

**Test.** `web/test/udp-watch.test.ts`, and the first test of `web/test/recovery.test.ts`, which prints the time.
