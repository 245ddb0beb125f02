# Newcomers took the seats that were kept for the displaced

**How it showed.** `SoldOutTest.seatsThatComeFreeGoToTheDisplaced…` failed after a change that only moved the random stream. Over 24 seeds it failed in 8 before that change and in 10 after: up to four of ten freed seats went to newcomers.

**Cause.** Doors keep free seats for as many displaced listeners as have asked in the last 3 s, and those should ask every 2 s. But a listener that has heard nothing for a whole lease takes its own link to be out, and waits 600 ms for each door.
With a dead cell's doors among them, it reached a live one only every 4 to 6 s, although that answered at once.

**Fix.** Any door's answer ends the supposed outage. All 24 seeds then pass. Released apps still ask as rarely.
