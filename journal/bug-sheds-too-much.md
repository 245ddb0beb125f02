# A server that is short of CPU sometimes sheds more than it must (open)

**Found by** a test in `NearCapacityTest`, which began to fail when other fixes changed the simulation's dice.

**How it shows.** A server with 5% too little CPU, and frames too large to bundle further, usually delivers 126 to 129 frames of 150. Under one throw of twelve, all of its listeners get about 117.
The test was written for far listeners, who do no worse than the rest.

**Cause.** Not traced. The figures fit a controller that stays a step too high. No fix was tried, and the rate at e8a1bd69 was not measured.

**Test.** `NearCapacityTest.aServerThatStaysBehindShedsNoMoreThanItMust` has the old workload and limit, and is expected to fail. A new one beside it compares the far listener with the others.
