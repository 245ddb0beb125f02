# Ratis logged `available = -4` in an election

**Found by** a model-run test on starved cores, once. Its stack was not kept, so the rest is from reading Ratis 3.3.0.

**Cause.** A leader that resigns closes the semaphore of its pending requests, which takes the count below zero, and then empties their map. If the thread that applies entries answers one in between, its release fails an assertion.

**Harm.** None beyond the line in the log. The entry has been handed to the state by then, Ratis catches the exception and goes on, and a caller learns its outcome from the entry itself and not from Ratis's reply.

**Fix.** None here, so there is no cost. The race is inside Ratis.

**Test.** None.
