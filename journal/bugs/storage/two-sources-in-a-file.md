# A file kept the wrong one of two sources, or both

**Found by** a model-written checker of a whole show, and by `drill fuzz --recordings`.

**How it showed.** When the live mixer's host could send but not receive, a stage's file had 200 to 300 ms of silence where listeners heard speech, and was called whole. When a host with a main encoder was cut off, the file had a second of speech twice.

**Cause.** Where two mixers overlapped, the assembly kept the earlier, which was the one that had gone deaf. It did not look for overlaps between other sources.

**Fix.** One rule for all sources: the one that goes on for longer is kept, the other fills its holes, and silence never replaces sound. The first try went by the dates alone. But a slow link makes a frame look up to 400 ms older, so of two encoders that overlap for less than that, only identical packets and [sure repeats](backlog-said-twice.md) are left out.

**Cost.** The assembly holds 5 s of frames.

**Test.** `MixersInAFileTest.whatADeafMixerMakes…` and `framesThatAreNumberedAboveAMixFillItsHole`, and seeds 21 and 33 of `RandomSchedulesTest.aRecordingIsWhatWasHeardThroughOneFault`.
