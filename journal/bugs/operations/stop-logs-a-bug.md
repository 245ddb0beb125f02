# An ordinary stop logged a bug

**Found by** a model-run stress test on real processes.

**How it showed.** A voice node with WebSocket listeners logged `voice hit a bug and carries on` on SIGTERM.

**Cause.** The HTTP threads stopped first, and the voice thread then handed them work for each closed socket.

**Fix.** The voice thread stops first.

**Cost.** None.

**Test.** `RunningNodeTest.admitsASpeakerWhoseTokenIsPaddedAndStopsWithoutABugBesideWebSockets`.
