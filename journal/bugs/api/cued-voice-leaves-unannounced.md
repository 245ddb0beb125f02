# Removing a cued voice changed the stage with no `stage_changed`

**Found by** a model-run test of the core.

**How it showed.** One of a stage's voices was cued to take the floor alone, and was then removed. The stage went on without it, and only `floor_granted` and `participant_removed` said so.

**Cause.** The rule that calls off such a cue announced only the floor.

**Fix.** It announces the stage too. The command has a new tag, so older entries replay as they did.

**Cost.** None.

**Test.** `RemovalInHandoffTest.removingAVoiceThatIsCued…`.
