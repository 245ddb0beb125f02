# A removal's answer said that a cued speaker had the floor already

**Found by** a model-written checker of a whole show, after removals had stopped waiting for cues.

**How it showed.** A listener was removed during a cue. The answer named the cued speaker with `pending: false`, and the old holder was heard for 2 s more.

**Cause.** Every answer that waits for fences cleared `pending`, also this one, which now waits for none.

**Fix.** An answer that waits for no fence gives the room as it was when the call applied.

**Cost.** The same seed no longer shows this bug, but it showed one such removal whose repeat under its key got another answer. That is open. The repeat probably came after the cue, when `pending` is cleared again.

**Test.** `RemovalInHandoffTest.theAnswerToARemovalDuringACueSaysThatTheFloorIsPending`.
