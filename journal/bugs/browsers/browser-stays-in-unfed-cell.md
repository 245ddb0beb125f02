# A browser on WebSocket stayed, silent, in a cell without a feed

**Found by.** A model-run test of the browser client in Chromium.

**How it showed.** Both bridges of a cell were killed. The listener stayed `connected` for good, beside a healthy cell.

**Cause.** Statuses kept its watchdog quiet, and with server and standby both silent it blamed its own network.

**Fix.** A listener whose server has said for 1.5 s that it has no feed reconnects. It keeps the old connection until another plays.

**Cost.** If every cell loses a room for that long, its browsers try to rejoin, with the usual back-off. Not measured.

**Test.** `sockets.test.ts`: a cell that has lost its feed.
