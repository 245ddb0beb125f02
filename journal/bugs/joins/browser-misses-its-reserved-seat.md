# A browser misses the seat that is kept for it (open)

On nine real nodes, 12 browser clients in Chromium and 4 listeners on the Java SDK filled a capped room. Each browser had the URLs of all six voice servers. Then the room's cell was killed.

| Newcomers waiting | The SDK heard again after | Browsers were connected after | Seats lost |
|---|---|---|---|
| 12 | 4.1 to 4.5 s | 4.8 to 9.1 s | 3 of the browsers' 12 |
| 0 | 4.6 to 5.4 s | 6.5 to 11.9 s | none |

The seats open to the lost cell's listeners about 4 s after the kill, and to everybody 5 s later. By then each dead or refusing server has doubled the browser client's wait, which reaches 5 s, and half of its next tries go to dead servers. The cap held, and a drain or a change of the room's cells cost no browser its seat.

A longer reservation would also help released pages, but keeps newcomers from the seats of those who never return. A shorter wait in the client makes a lost cell's rush larger. Neither has been tried.
