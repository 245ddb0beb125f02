# A step of the frames' dates put silence in the wrong place

**Found by** model-run tests of recording and of the clients.

**How it showed.** When a caster's or a listener's delay fell from 130 to 10 ms, a recording or the file of `listen --out` got 120 ms of filling in mid-word. And a short pause that an RTP encoder's timestamps left out came a few frames late, as stutter.

**Cause.** A file followed every step of the dates of over 100 ms. But a date is the earliest possible, and steps forward when a link gets quicker. An edge's dates step only some frames after a pause, once it is sure that those are no backlog.

**Fix.** A date is too early by no more than the frame's age when it came. So a file follows a step only if that exceeds the age of the frame by which it was last placed. A tape also notes where the age leaps, and a step within 3 s of that is moved there. A larger fixed limit would have swallowed real pauses.

**Cost.** A slow source on a slow link may be up to 400 ms behind before the file catches up.

**Test.** `SoundtrackTest.cutsNoHoleWhereOnlyTheDatesImprove`, and `RecordedTimeTest.aCastersLinkThatGetsQuicker…` and `anEncodersShortPauseIsWhereItWasMade`.
