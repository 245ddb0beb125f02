# Closing two clients from each other's events hung the app

**Found by** a model-run test of the SDK on real processes.

**How it showed.** An app closed its listener and its speaker when either ended. After the room's end, 8 apps of 10 hung for good, and so did their next `stats()`.

**Cause.** `close()` waited without a limit for the other client's thread, which was waiting for this one. Events also ran under the lock that `stats()` takes.

**Fix.** No client's thread waits for another's. Events run with no lock held. Any other thread waits 3 s at most in `close()`, since it may hold a lock of the app's that the last event needs.

**Cost.** After a `close()` from an event, or beside an event that runs for over 3 s, the closed client's last events may still come. Each event costs an uncontended lock and two readings of the clock.

**Tests.** `ClientLoopTest`.
