# A microphone that gives bursts lost two more after a dropout

**Found by** a model-run test of [the clock for live sound](../../decisions/one-clock-for-live-sound.md), which had caused it.

**How it showed.** A device gave 200 ms at a time, and lost 140 ms every 2 s. Listeners got 445 of its 500 frames, with gaps of 737 ms.

**Cause.** Late sound was held until the reader had waited twice. With such a device that takes 400 ms, by when the sound has expired.

**Fix.** Sound is held only if that can make it fresher. It goes out at once, at its full age, if the reader's last wait was longer than the lag, or if no new timeline would date it. Listeners now get all 500.

**Cost.** None. After a loss of over 400 ms the first burst is still dropped, since a device may have kept it from before.

**Test.** `LiveClockTest.aDeviceThatGivesBurstsAndLoses…`.
