# A live source that was too late kept its backup off the air

**Found by** a model-run test of the clients on real processes. [The clock for live sound](../../decisions/one-clock-for-live-sound.md) had caused it.

**How it showed.** ffmpeg fed `speak --live`, stood still for 2 s, and then caught up at 1.05 times real time. The room was silent for 34 s, although a healthy backup encoder was waiting.

**Cause.** The clock drops sound that has expired, so the speaker was offered nothing, and brokers leave a muted application on air. The microphone and `stagecast_write` did the same.

**Fix.** Once a source has given only such sound for a second, each of the three sends a packet of silence in its place, dated a second ago. Nobody is played that, and the brokers treat the application as any that is late. The backup was then heard after 1.2 s.
Sending the old sound itself would have put it on the wire for nothing. Saying so at once would have let a backlog that drains in a moment give the air away.

**Cost.** Those packets use up numbers, so a recording shows the loss. With no backup the room is still silent until the source has caught up, since its sound is too old to play.
That breaks no promise: P3 forbids playing such sound, and P4 and P6 leave out the speaker's own side. So it has no test that is expected to fail, which could only ask for late audio.

**Test.** `LiveClockTest.aSourceIsLateWhileItsBacklogDrainsSlowly` and `butNotAfterPausesOrABacklogThatComesAtOnce`.
