# A listener whose `onFrame` kept the audio's pace lost its seat every 7 s

**Found by** a model-run test that checked its record of real processes.

**How it showed.** `onFrame` took 20 ms, as a write to a sound card does. Five listeners took 22 to 25 new seats in 35 s, lists lacked them, and `stats()` blocked for 7 s.

**Cause.** A turn read up to 256 datagrams before it pinged. With such a reader the socket never ran empty, so a turn outlasted the lease.

**Fix.** A turn also ends when events have had 20 ms. Only time in events counts, so a process that has stood still reads its backlog before it judges its server, as before.

**Cost.** None known.

**Test.** `ClientLoopTest.slowEventsLeaveTimeForPingsThoughTheSocketNeverRunsEmpty`.
