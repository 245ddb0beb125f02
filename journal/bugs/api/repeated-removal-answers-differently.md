# A removal during a cue got another answer when it was repeated

**Found by** a model-written checker of a whole show, which repeats calls under their keys.

**How it showed.** The first answer said `pending: true` and gave the cue's time. Once the cue was over, the same call under the same key said `pending: false`.

**Cause.** Since [an earlier fix](removal-says-a-cue-is-over.md), the answer depended on whether the call had to wait for a fence, and that depends on the fences of the moment.

**Fix.** Every answer about a room is made in one place, from the write and its logged result alone. The present state decides only when it is given. No other keyed call had the mistake.

**Cost.** Removing the holder in a cue's last second is answered after the hand-off, but says `pending: true`, as the room was when it applied.

**Test.** `RepeatedCallsTest` repeats eleven calls early in a cue, late in it and after it.
