# Removals and reads took no heed of a cue

**Found by** model-run tests of stages and of the API, on real processes.

**How it showed.** Removing a listener during a cue of 5 s got 503 `barrier_pending`. Removing the cued speaker cut the holder. Removing the only newcomer of a swap left `@stage` with no voices. `/speakers` and `room why` said that nobody was on air.

**Cause.** All of them treated a floor under a cue as one that waits at a barrier.

**Fix.** A listener's removal does not wait for the cue. Removing the cued speaker calls the cue off, unless it is in its last second, and removing somebody who is on air brings it forward. A stage that loses its last staying voice frees the floor: putting the leavers back would reopen microphones that the backend had closed. Reads go by the floor that is heard.

**Cost.** A new tag in the log.

**Test.** `RemovalInHandoffTest`.
