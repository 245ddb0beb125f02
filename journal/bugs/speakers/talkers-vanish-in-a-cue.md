# During a cue, one late frame made listeners show nobody talking

**Found by** a model-run test of stages.

**How it showed.** `onTalking` named nobody for up to 0.5 s at a time, and `onSpeaker` flipped to `NONE`.

**Cause.** A voice server said that a room with a pending floor has no speaker.

**Fix.** It says `CONNECTED` during a hand-off for as long as frames come.

**Cost.** None.

**Test.** `StageChangesTest.theVoicesStayNamedDuringACueThoughFramesAreLate`.
