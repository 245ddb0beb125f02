# Racing the probes, and a door that makes an offer

## The problem

A listener dialled the three servers of a route one at a time, and gave each 350 ms or more. Two dead ones cost it 830 ms on a 20 ms link (`DiallingTest`).
A join took three round trips at best: the door, the probe and the hello.

In the full cell's stampede of 0.3.0, 199,019 listeners were back after 8 s, 199,028 after 9 s, and the last after 12 s. No door had said "full" or "wait" in that run, and the cell was idle by then.
The only wait of that length was one server's `BUSY` of up to 5 s, and the last thousand came in at up to 492 a second, which is the pace at which a full server dealt those times.
The client took one server's delay for the whole cell's, sat out two of them, and could then be sent to the same server again. With one server answering `BUSY` for 5 s and five idle, the old client had not heard after 10 s.
This is inferred from the run's report and from that test. The full run was not repeated with the old build.

## What was chosen

| Change | By itself, in the simulation |
|---|---|
| Probe the best server alone, and all the others once it has refused or been silent for 60 ms and 1.5 round trips | Two dead servers: 830 ms to under 200 |
| A retry delay bars only the server that gave it, and the listener goes on after 1.5 s of it | One server that says 5 s: over 10 s to under 2. A rush of 340 on 400 seats, worst of 12 seeds: 1,360 ms to 980 |
| A `LOCATE` of 800 bytes is a probe too, and a door that carries the room takes the listener itself | Three round trips to two, and six datagrams to five |

## What lost

- **Probing all three at once.** It triples the probes of a stampede. The first offer would also win by chance, which scatters a small room over servers. Not built.
- **A separate probe beside the question.** It needs no change at the server, but costs two datagrams at every door that does not take the listener, and doubles what a door reads in a flood. Not built.
- **An offer on another server's behalf.** Every door of the cell would then give two round trips, also for a small room. But the hello would go to a server that has not just shown that it is alive, and a lost hello costs 640 ms. Not built.
- **A door that keeps whoever asks, while it is not fuller than the others.** A slow server then kept collecting newcomers, and all three seeds of `JoinTest.doorsSendFewNewcomersToAServerThatHasALine` failed. A door now keeps them only while it offers at least half the mean of seats.
