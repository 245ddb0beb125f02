# A broker that came during a pending grant did not carry the holder

**Found by** a drill on real processes, and shown again by a model-run test.

**How it showed.** With a grant pending, one broker restarted. Losing the other then silenced the room until the grant passed.

**Cause.** A broker that may have forgotten a promise lets nobody talk on, and neither does one that got its slot after the notice.

**Fix.** Brokers say which notices they missed. The leader then takes the notice back and gives it again, in one log entry, which voids all
promises for the old one. A notice now passes only through the log's check that it is still the room's, so a pass cannot race a renewal. Spin's
`OLD_PROMISE_COUNTS` shows the need.

The first fix left three cases, which are now mended too:

| The notice was not given again | Now |
|---|---|
| By a member that had it only from a snapshot | Snapshots say whom each notice ends |
| While an earlier hand-off of the room was unfinished, which under a new leader it stayed | The state keeps that hand-off's wait, and any leader passes it when the wait is over |
| To a holder who had ever been removed from the room | The command names the removal that the holder had come back from, so only a later one stops it |

**Cost.** A new log command and a new part of the snapshot, which older builds cannot read.

**Tests.** `NoticeTest.givesTheHolderTheLaneOfABrokerThatCameDuringAPendingGrant`, the two `NoticeTest.givesThatLaneTo…`, and `RegistryStateTest.canGiveANoticeAgainAndWaitOutAnEarlierOneAfterASnapshot`.
