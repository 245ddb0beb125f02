# The time that a holder was away was counted as missing frames

**Found by** a model-run test of the core, on real processes.

**How it showed.** The holder was away for 25 s, came back, and its link lost its first 1.5 s. The file said `missing_frames` 1,327 and `unwatched_ms` 0, though under 700 frames had been offered.

**Cause.** `Gaps` took the step between two sequence numbers of one grant for a count, and bounded it by the time between them. But each source has numbers of its own, millions apart, so the bound was all that was left.

**Fix.** A source that follows a pause can have lost no more than its own timeline has room for before its first recorded frame. The same case now says 70.

**Left.** That counts the losses of a source that talks from its first frame. It is too high, as before, if the source's timeline began long ago, as a backup's or an RTP encoder's does. It is too low if the source dropped its first frames before it gave them a place, and it leaves out a former source's lost last words and any source that was lost whole in between. The frame does not carry its source's first number. In each case the file is rightly not whole.

**Cost.** None.

**Test.** `WholeNeedsProofTest.theTimeThatTheHolderWasAway…`, which says 1,429 for 28 without the fix. `WholeNeedsProofTest.aReturningHoldersFirstWords…` is expected to fail.

**Later.** A source's pings now name its take's first number, so the count is exact and that test passes. The estimate remains for apps of 0.5.0.
