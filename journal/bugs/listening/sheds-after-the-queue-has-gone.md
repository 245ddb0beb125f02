# A server went on shedding for 12 s after a queue had gone

**Found by** running `JamTest.aCrowdThatRejoinsThroughItIsSoonHearingAgain` under other throws of the simulation's dice. Under one of thirty, 58% was played where 97% is required.

**How it showed.** After a rejoin had jammed the network for 3 s, one server sent two frames in eight for long after the queue was empty.

**Cause.** A server remembers the step at which the network overran, and leaves the steps down to it only every 3 s. One late report, after a lull, made it remember the last step.

**Fix.** It remembers a step only at the start of congestion, or if it had stepped down since the last report of a queue.

**Cost.** None known.

**Test.** `PaceTest.aLateReportOfAQueueThatHasDrainedDoesNotProlongTheShedding`.
