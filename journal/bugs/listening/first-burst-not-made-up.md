# A standby left out frames that were still in time

**Found by** `PhoneTest.plays99Percent…`, which missed its limit at three frames a datagram under 8 throws of the simulation's dice in 100.

**Cause.** On a link that has been clean, a listener gives a full server a bundle and 100 ms before it asks its standby. It then lacks eleven frames. A standby made up at most a bundle and seven, and otherwise sent only the newest.

**Fix.** It makes up two bundles and six frames, which is as before at one frame a datagram. The ten phones of that test now miss 6 frames in all where they missed 14, in the mean of 100 throws.

**Left.** 5 throws of 100 still miss. In all that were traced, one burst took everything in one direction or the other for 400 to 600 ms, which no frame outlives. At 200 ms, 1 throw of 121 misses. The test is unchanged. `KnownGapsTest.aPhoneThatGetsNothing…` has such a burst, and is expected to fail.

**Tried.** A second copy of each frame from 3% loss on, since a copy often dies in its frame's burst. At 200 ms that saved a fifth of the missed frames for 13% more bytes, and 1 throw of 121 still missed. Not kept.

**Cost.** A standby that is asked sends up to two more frames at three a datagram, and five more at six. Not measured on real processes.

**Test.** `PhoneTest.aStandbyMakesUpAllThatALinksFirstBurstTookFromAFullServer`.

## The frames that were made up could be lost too

New messages between nodes shifted the dice, and the same test then missed by two frames. A trace showed that the standby's one datagram of made-up frames died in the same burst. The listener asked again, but that counted only as a renewal.

A standby now sends them again if the listener has played nothing since it last asked. It does not when it is busy, or covers a whole server. The cost is a datagram or two for each repeated request, which a far listener gets needlessly. In 16 seeds the ten phones missed 62 frames in all, against 121, and the worst played 1,983, against 1,978.
