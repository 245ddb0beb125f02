# A server that returned called its canary deaf

**Found by** a model-run test of the console in Chromium.

**How it showed.** When a voice server came back, the banner said "the canary is deaf" for a second.

**Cause.** A canary is deaf after 3 s without a seat, counted from its server's start. It also waits 3 s before its first join. So the first server by name always began with that verdict.

**Fix.** The 3 s count from the look at which the canary wakes.

**Cost.** A canary that takes over calls a cell deaf a second later than before.

**Test.** `console-page.test.ts`, "the canary of a server that returns".
