# A second grant beside a broker's fault silenced the room

**Found by** random schedules in the simulation, for a restart; and by a reading of that case, for a loss.

**How it showed.** A grant came while the first successor was waiting for their turn. If a broker had just restarted, the room was silent for up to 620 ms. If one was lost just before its promise, for 1.8 s.

**Cause.** A broker that promised a deadline for the second grant called the first successor's turn off. The old holder's deadline could not move any more, so nobody could fill the wait for the other lane.

**Fix.** That turn is kept, and opens if its deadline leaves it any time. The registry moves that deadline while a promise is missing, as it does for a holder who talks on. With both promises in, it moves the earlier
deadline up to the later, which the successor waits for anyway. `tools/model/turns.pml` checks these rules, and fails without any one of them.

**Cost.** One more message and its answer when the lanes' deadlines are over 25 ms apart. The speaker in between may be told that they have the floor for only a moment.

**Tests.** `HandoffSilenceTest.carriesOnThroughASecondGrantJustAfterABrokerRestarted` and `carriesOnWhenABrokerIsLostBeforeItsPromiseForASecondGrant`.
