# A replaced WHEP player heard on after its participant's removal

**Found by** a model-run test in Chromium.

**How it showed.** A participant opened a second player and was removed. The first took audio for 3.2 to 3.6 s after the 200.

**Cause.** A replaced or drained player plays on for 4 s with no seat, and a removal ends seats.

**Fix.** Such a player's pass is looked up among the removals after each frame, as [a standby does](removed-player-hears-its-standby.md). The same test now shows 0.05 s.

**Cost.** One lookup a frame for each such player; not measured.

**Test.** `WhepReplacementTest.aPlayerThatPlaysOnBesideItsSuccessor…`.
