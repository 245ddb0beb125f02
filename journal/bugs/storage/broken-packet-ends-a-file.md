# One broken packet ended a file for players

**Found by** a model-run test of recording on real processes.

**How it showed.** A packet had a good first byte, and lengths that did not add up. The file was called whole, and Chromium and opusdec stopped there.

**Cause.** Only the first bytes were checked.

**Fix.** The whole framing is checked, by the parser that WHEP uses. Such a packet is left out and counted as missing.

**Cost.** None.

**Test.** `SoundtrackTest.leavesOutPacketsWhoseLengthsDoNotAddUp`.
