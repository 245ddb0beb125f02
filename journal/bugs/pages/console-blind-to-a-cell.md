# One server out of its directory's reach blanked its whole cell in the console

**Found by** a model-run test of [an earlier fix](../operations/stale-heartbeat-believed.md), on real processes and in Chromium.

**How it showed.** One voice server was cut from its directory. The console said that the directory gave no answer, showed "?" for every healthy server of the cell and "progress unknown" for their drains, and dropped the fault "No audio reaches" for another server.

**Cause.** That fix made such a cell's health `unknown`, and the console took every health but `up` for a silent directory.

**Fix.** Only `down` means that. A server's figures count unless its cell is down or it is `unknown` itself, as for `drain --wait`. The cell's own count and drain stay unknown, and the console says that its directory misses a server.

**Cost.** None.

**Test.** "the console keeps the figures of a server whose neighbour…" in `web/test/console.test.ts`. It edits the API's reply, since the browser tests cannot cut a link. `CutServerTest` checks the reply itself.
