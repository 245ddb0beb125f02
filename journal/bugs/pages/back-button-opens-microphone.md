# "Leave the floor" put somebody on air

**Found by.** A model-run test of the room page in Chromium.

**How it showed.** A speaker went to another page, came back, and pressed "Leave the floor".

**Cause.** Leaving closed the microphone but did not redraw the page, which the browser's cache brought back with its old label. A double click, a held Enter key, and a press that was still at work when the page was left also went on air.

**Fix.** Closing redraws. Leaving the page calls off a press. Only a first click, or a key's first stroke, starts anything.

**Cost.** None. The tests' browser now has the back/forward cache on.

**Test.** `microphone.test.ts`: three tests.
