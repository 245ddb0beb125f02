# During a cue, a browser's status named no speaker

**Found by** a model-run test of the room page in Chromium.

**How it showed.** A listener who joined during a cue was shown only the next speaker, while it heard the holder.

**Cause.** The catalog has only the successor of a pending floor. The page made up for that by remembering the last holder, which a newcomer cannot do.

**Fix.** Bridges already tell a voice server whom a floor is leaving. During a cue, `speaker` is now that holder, and the page's memory is gone.

**Cost.** `speaker` can now be set while `grant` is 0. A bridge that fetched its catalog during the cue does not know the holder, and `speaker` is then empty as before.

**Test.** `cue.test.ts`, "so is one who joins during the cue".
