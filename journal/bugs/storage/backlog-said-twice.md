# After a caster's stall, a file said 0.4 s twice

**Found by** a model-run test of the core on real processes.

**How it showed.** A caster's process stood still, and its backup encoder took over. When it woke it sent its backlog, and took the air back. Listeners heard each word once. The file had 17 to 19 frames twice for each stall, and was called whole.

**Cause.** A slow link can make a date up to 400 ms too early. So the assembly kept both sides of any shorter overlap, and a backlog is always shorter.

**Fix.** A date is too early by no more than the frame's age when it came. The frames after a backlog come quickly with no step in their dates, which shows that the backlog was dated rightly. A tape now notes that, and the assembly leaves out what the last source has surely said already.

Leaving out all that listeners leave out would be simpler. But where the new source is misdated, a listener who never got the old one hears words that the file would then lack. The first try took the doubt of the new source's lowest frame alone, and failed when the backlog arrived out of order.

**Cost.** A few notes at each change of source. A caster that is 100 ms away still has up to 100 ms twice, since its dates are in that much doubt.

**Test.** `RecordedTimeTest.aBacklogThatABackupHasAlreadySaidIsLeftOut` and `butNotWordsThatMayOnlyLookLikeOne`.
