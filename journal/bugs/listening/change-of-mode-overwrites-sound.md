# A change of Opus mode overwrote sound that was waiting

**Found by** a model-run comparison of Concentus with libopus.

**How it showed.** Lossy streams whose rate changed had a click or two each.

**Cause.** Where a stream goes between SILK and CELT with no packet to bridge them, Concentus writes 2.5 ms at the start of the array and not at the given offset.

**Fix.** It decodes into an array of its own, for the player and the mixer alike.

**Cost.** One copy of each frame, and 23 KB for each decoder.

**Test.** `ConcentusTest`.
