# A cell that came back got none of a capped room's seats

A room for 10 sat in two cells of 6 seats. One cell was paused for 12 s, so 4 seats fitted nowhere. After it woke up, the room refused everybody beyond 6, while that cell was up and empty, until some unrelated drain. On nine real nodes it happened in three runs of three. A drain of the cell in place of the pause did not show it.

A cell gets no seats while its count has any of the room's listeners, and a cell that wakes up still counts its old ones for a moment. The registry looked once, when the cell's state changed, and took the room for settled. It now keeps looking while it passes over a cell.

`QuotasTest.aCellThatWakesUpNodeByNode…` failed before the fix.
