# A live source fell silent for a second as it took the air back

**Found by** a model-run test of [an earlier fix](late-live-source-keeps-backup-off.md), on real processes.

**How it showed.** ffmpeg fed `speak --live`, stood still for 2 s, and caught up at 1.05 times real time while a backup was on air. As it took the air back, 38 s later, the room was silent for 0.9 to 1.2 s, in three runs of three.

**Cause.** A replay of ffmpeg's timing through `LiveClock` showed two.

- A timeline slips by 0.2% to allow for a slow crystal, and went on doing so through the backlog. After 38 s it dated sound 76 ms too late. After a stall of 20 s that was 765 ms, so expired sound passed for fresh.
- Once the backlog was under 100 ms by that timeline, 200 ms without a gain began a new one, although the source was known to be catching up.

The source then outran both timelines. The clock gave them up, and held all sound until the source had been steady for 500 ms. By then the brokers had given it the air.

**Fix.** A timeline does not slip while its source is known to work off a backlog. A source that has rushed must be steady for 500 ms however near it is. The microphone and `stagecast_write` use the same clock. On real processes the change of source now leaves 35 ms between two frames, and 26 ms after a stall of 5 s.

**Cost.** A source stays unheard until its backlog is truly under 100 ms, which was 1.4 s longer here. If its crystal is slow, what that lost during the backlog counts as age until the source has been steady for 500 ms.

**What is left.** The start of such a backlog [passes for fresh](../../decisions/one-clock-for-live-sound.md) for 2 s, and the backup is heard 1.2 s after that.

**Test.** `LiveClockTest.aSourceThatCatchesUpSlowlyIsThenSentWithoutABreak`, whose six cases all failed before.
