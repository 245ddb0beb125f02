# A removed listener heard again after its cell had been deaf

**Found by** a model-run test with one-way cuts, on real processes.

**How it showed.** A listener was removed while its cell received nothing for 6.5 s. When the link healed it played up to four new frames, and 3 s of them if the link first failed the other way.

**Cause.** A removal was [repeated](removed-listener-hears-on.md) for 5 s from its making, which outlasts the subscription of a follower that is not heard. A deaf one is heard, and renews all along.

**Fix.** Brokers and bridges keep their last 4,096 removals for good, and repeat each for as long as a follower that may be fed lacks it.

**Cost.** Up to 1 MB in each, and a look at their followers' versions every 20 ms once there has been a removal; not measured. One frame can still overtake the next repeat.

**Test.** `EndingTest.aRemovalOutlastsALongDeafness…`.
