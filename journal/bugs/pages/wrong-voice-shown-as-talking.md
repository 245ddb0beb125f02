# The wrong voice, or none, was shown as talking

**Found by** a model-run test of the room page in Chromium.

**How it showed.** While a stage took over from a lone holder, a voice of the room's earlier stage was shown as talking, and the holder was not. A voice on a server outside its room's cells saw nobody talking.

**Cause.** A server kept the names from the last stage's frames for good, and a lone holder's frames name nobody. A server outside the room's cells did not subscribe to the frames that carry the names.

**Fix.** The names are forgotten with their grant, and a lone holder whose frames still come counts as talking. A server subscribes to a stage for its speakers in any cell.

**Cost.** A stage's audio crosses into each cell in which one of the room's speakers has a socket. Its listeners still sit only in its own cells.

**Test.** `cue.test.ts`, "a stage that follows a cue", and `voices.test.ts`, "outside its room's cells".
