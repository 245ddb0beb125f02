# Planned moves overlooked stages

**Found by** a model's reading of the code, and shown in the simulation.

| How it showed | Cause | Fix | Test in `PlannedMoveTest` |
|---|---|---|---|
| A drain took the slot from the only broker that a voice reached | Only a floor's holder held a move up | Voices do too | `waitsForAVoiceThatReachesNoOtherBroker` |
| A main slot got six stages, where it may mix four | The limit was checked only when a stage was set | A stage that does not fit stays in its slot | `bringsNoMoreStagesToAMainSlotThanItMayMix` |

**Cost.** A fifth main room with a stage shares its broker with standard rooms.
