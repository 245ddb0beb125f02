# Speech after an outage of both lanes lay 400 ms early

**Found by** a model-written checker of a whole show, after both bridges of a cell had been paused.

**Cause.** After some seconds a link starts a new session, which does not know the other end's clock until a ping is answered. Until then a frame counts as 400 ms old, so that nobody plays it. A recorder keeps such frames, and took that for their date.

**Fix.** It dates them by the age of the room's last frame that came in time.

**Cost.** None in speed or format. Those frames are off by as much as the delay changed in the outage.

**Test.** `RecordedTimeTest.speechAfterAnOutageOfBothLanesIsInItsPlace`.
