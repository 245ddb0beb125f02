# A recorder that woke from a pause kept speech from after the stop

**Found by** a model-run test of [the fix for a missed stop](missed-stop-taken-for-a-step.md), on real processes.

**How it showed.** Both recorders were paused for 9 s across a stop, and killed or stopped just after they woke. The file had up to 2.7 s of speech from after the stop's answer. With one paused and the registry cut off, it had 11 s. Once in twelve runs, a healed cut did the same.

**Cause.** What waits in a woken recorder's socket makes its catalog look up to date. One note that the recording was known to be running made the assembly keep the whole tape. The healed cut is not traced, but a link that returns may also show its old state for a moment.

**Fix.** A tape notes that only when its catalog is up to date, and it has been awake and in touch for 2 s. On real processes each of the four cases then passed once. That proves little for the healed cut, which has no test that failed.
A first version wanted the catalog up to date for all of those 2 s, which a busy registry might never allow. No test shows that: `norWhileTheRegistryIsBusy` passes with either.

**Cost.** The cost of the earlier fix, which takes a step of the clocks while no recorder runs, now also applies in a tape's first 2 s, and in the 2 s after a pause or a cut.

**Test.** `RecordedTimeTest.norDoThoseThatWerePausedAcrossIt`, whose three cases fail without the fix.
