# A phone that got every frame too late was told that it was listening

**Found by** a simulation of 600 phones on lossy links of up to 260 ms, in three regions.

**How it showed.** A seated phone played nothing for 17 s.

**Cause.** Its frames looked 400 to 470 ms old when they came: its measured round trip was about 340 ms, and the speaker was in another region. They cannot be shown to be fresh, so they are rightly dropped.
But beacons and copies carry no new frame, and those did come in time, so the SDK kept returning to `LISTENING`. Of 2,616 samples of phones that had dropped 50 frames and played none for 3 s, 1,680 said so.

**Fix.** A listener whose frames have all been too late for 400 ms says `TOO_LATE`, until it plays one or none has come for 2 s.

**Cost.** None. The silence itself remains, and lies outside the promised round trip of 200 ms.

**Test.** `WayBackTest.soIsOneThatGetsBeaconsInTime…`.
