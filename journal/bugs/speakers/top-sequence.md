# One frame used up a speaker's sequences, and a node then threw

**Found by** a model-run test of the limits.

**How it showed.** After one frame numbered just under 2^53, that participant could not be heard in the room again, and a voice node that took their audio threw on every packet.

**Cause.** Any admitted sequence went into the checkpoint, which outlives grants, and the next base lay above 2^53.

**Fix.** A broker drops a frame, and ignores a shown base, that leaps far past both 2^52 and the checkpoint. A speaker who has used up the numbers all the same gets no base, and so is not on air.

**Cost.** A speaker can no longer start counting above 2^52.

**Test.** `RivalSourcesTest.aFrameNearTheTopOfTheSequencesLeavesItsSpeakerNumbersForLaterSources`.
