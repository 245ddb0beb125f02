# A refused write was applied when repeated under its key

**Found by** a model-run test of the records' tools.

**How it showed.** `room assign` got 409. After an undrain, the same request under the same key moved the room, as a late copy at a slow member could have.

**Cause.** Drains, removals and assignments were refused before the log, so nothing remembered it.

**Fix.** The refusal goes into the log in the write's place, and whichever copy gets there first gives the answer to all. The log also keeps whether a drain was forced, so that forcing it under the same key gets 422.

**Cost.** A refusal takes one more commit, and the log has two new tags. A backend that repeated a refused drain under its key must use a new one.

**Test.** `DrainRefusalTest.givesARefusalAgainUnderItsKeyThoughItsCauseIsGone`.
