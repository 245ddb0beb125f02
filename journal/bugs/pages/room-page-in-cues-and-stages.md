# The room page misled in cues and on stages

**Found by** a model-run test of the room page in Chromium.

**How it showed.** A cued listener got no countdown, and its Take the floor cut the holder short. Listeners saw only the next speaker. Take the floor ended a stage for everybody. The news of a lost floor outlived the next grant. Stop listening left a voice's monitor playing, and a muted voice kept the on-air frame. A room that ended during the microphone's prompt was said not to exist.

**Cause.** The page and the demo backend were written for plain grants, before there were cues and stages.

**Fix.** The page counts a cue down by its own clock, and remembers the holder through it. The backend grants nothing to a cued visitor or over a stage, and looks up why a room is missing.

**Cost.** A listener who joined during a cue was still shown only the next speaker, until [the status named the holder](status-names-nobody-in-a-cue.md).

**Test.** `cue.test.ts` and `stage.test.ts`.
