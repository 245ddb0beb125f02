# A paused RTP twin put the backup on air, and played its old audio

**Found by.** A model-run test of clients on real processes. A main and a backup encoder shared an SSRC, and each sent to two nodes.

**How it showed.** One node was paused for 250 ms or more. In about one room of five the healthy main lost the air for good, and listeners could get 3 s of the backup's backlog as fresh audio.

**Causes.**

- A packet was dated when it was read. So the first one after a pause seemed to end a silence, and a new timeline that began in a backlog seemed fresh. WHIP had that mistake too.
- The node took its own silence for the main's. A cut of its network did the same as a pause.
- It judged by a word of the brokers that was older than that silence, and so did not know that the main was on air through its twin.

**Fix.** RTP and WHIP packets are dated by the kernel's stamp. A node turns to another sender only after a broker has answered since the silence. One that has sent beside the main must also have got 200 ms of its timeline through alone.

**Tried.** The span of the backup's timestamps, in place of what came through: one packet from before a cut and one from after it made up the span.
Then only consecutive packets counted, and a test of the fix found that a backup with 30% loss took over after up to 659 ms. Holes of up to 100 ms now count as having come through.

**Cost.** A takeover on one node comes one or two packets later, and what waited is still played. It waits while no broker answers. The kernel stamps every packet on a voice server's host; not measured.

**Left.** A timeline that begins in a backlog which has queued outside the host, as before a paused virtual machine, is dated from its arrival.

**Test.** `PausedIngestTest`.
