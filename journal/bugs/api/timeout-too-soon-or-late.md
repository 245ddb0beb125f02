# `empty_timeout_s` ended a room just after a grant, or up to 3 s late

**Found by** a model-run test of the registry, on real processes.

**How it showed.** 2 to 5% of grants that came as the time ran out were followed at once by `room_ended`. Rooms that had an early event ended up to 3 s late.

**Cause.** The leader judged by the events that it had applied, while a grant was ahead in the log. And it put every room that it looked at off by 2 s.

**Fix.** The command names the last event that the leader saw, and does nothing if the room has had a later one. A room whose time is not up is looked at again when it is.

**Cost.** None.

**Test.** `RoomLimitsTest.aRoomLivesForItsTimeoutAfterEveryGrantAndLittleLonger`.
