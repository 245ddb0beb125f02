# A removed WHEP player heard on from its standby

**Found by.** A model-run test in Chromium.

**How it showed.** A player's server was killed, and the participant was removed at once. The standby had the removal, and sent new speech for 1.9 s after the 200.

**Cause.** A removal ends seats, and a standby gives the player one only when it adopts it.

**Fix.** While the owner is away, the standby looks up each player's pass among the removals: before it begins to send, and every 20 ms after that.

**Cost.** One lookup for each such player every 20 ms, for the 2 s of a takeover; not measured.

**Test.** `WhepReturnTest.aRemovalEndsItOnAStandbyThatHasYetToAdoptIt`.
