# Calling off a cue in its last second silenced the stage

**Found by** a model-run test of stages.

**How it showed.** Setting the same stage again 2.15 s into a cue of 3 s cut every voice for 0.9 s.

**Cause.** Once a hand-off had its deadline, the voices got new stays, which had to wait for that deadline.

**Fix.** A voice keeps its stay for as long as the hand-off is pending. Commands that 0.4.0 logged keep their old effect.

**Cost.** None.

**Test.** `StageChangesTest.callingACueOffInItsLastSecondLeavesTheVoicesOnAir`.
