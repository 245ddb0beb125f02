# A cell that came back counted the listeners that it had when it died

**Found by** a model-run test on real processes.

**How it showed.** For 3 s a restarted cell listed the listeners of a server that had not come back, 20 s after they had left, and was not named silent.

**Cause.** The log restores the old claims, and a new leader counts a server's silence from nothing. It vouched for its answers as soon as it reached any server.

**Fix.** A member does not vouch while a server has claims and has not been heard for longer than a dead server's claims may last, or ever.

**Cost.** Such a cell is named silent for those 3 s.

**Test.** `TrueListsTest.aCellThatComesBackDoesNotVouchForTheListenersOfAServerThatHasNot`.
