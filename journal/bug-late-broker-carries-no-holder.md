# A broker that came during a pending grant did not carry the holder

**Found by** a drill on real processes, and shown again by a model-run test.

**How it showed.** With a grant pending, one broker restarted. Losing the other then silenced the room until the grant passed.

**Cause.** A broker that may have forgotten a promise lets nobody talk on, and neither does one that got its slot after the notice.

**Fix.** Brokers say which notices they missed. The leader then takes the notice back and gives it again, in one log entry, which voids all
promises for the old one. A notice now passes only through the log's check that it is still the room's, so a pass cannot race a renewal. Spin's
`OLD_PROMISE_COUNTS` shows the need.

**Still open.** Who the holder was is in no snapshot, so a member that has the notice only from one cannot give it again. Nor is it given again while an
earlier hand-off of the room is unfinished.

**Cost.** A new log command, which older builds cannot read.

**Test.** `NoticeTest.givesTheHolderTheLaneOfABrokerThatCameDuringAPendingGrant`.
