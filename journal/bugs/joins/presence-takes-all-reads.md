# A few readers of one room's presence got other rooms' reads refused

**Found by** a model-run test of the core, on real processes.

**How it showed.** Sixteen readers who were behind, far inside their room's share, got a quarter of another room's counts answered with 503.

**Cause.** A read counts as one of a member's 1,024 questions to cells. A full page of presence asks one more for each datagram of names and each cell, and those all counted against everybody.

**Fix.** They count only against other reads of that room's presence.

**Rejected.** Not counting them at all would leave nothing to limit what one room's readers ask of the directories.

**Cost.** That limit is now for each room, so the readers of many large rooms can together ask more of the directories than before.

**Test.** `SlowReadTest.readersWhoAreBehindWithOneRoomsPresenceGetNoOtherReadRefused`.
