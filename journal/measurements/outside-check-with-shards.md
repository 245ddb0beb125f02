# An outside check of the promises, with shards and resumptions

A recorder and a judge that share no code with the relay followed real processes through kills, pauses, cuts and lost disks: two cells of two voice servers, with one to three shards, and brokers of four or six threads.
The listeners were on this SDK, that of 0.3.0, WHEP and WebSocket, a few dozen at a time. Every run was short of cores or shared them, so its timings say little.

| Seed | Frames | Result |
|---|---|---|
| 70101 | 623,260 | No violation |
| 81001 | 1,281,983 | Failed. It was so starved that a killed process took 10.8 s to exit |
| 81002 | 1,016,890 | Failed: a WHEP player got frames out of order, which is [fixed](../bugs/browsers/standby-starts-its-own-clock.md) |
| 81003 | 924,788 | Failed: a hand-off's silence was 558 ms, with one broker dead and the registry taking 1.1 s to commit. One first frame was played at 459 ms |
| 81001, with the fix | 897,583 | Failed while its clients stalled for 300 ms: gaps of up to 2.1 s, and one frame at 583 ms |
| 70101, with chosen faults | 782,938 | Failed: a gap of 551 ms beside a stall of 88 ms |

Every failed run also had API answers that were too slow. No run broke durability, idempotency, fencing, or the order of frames for either SDK. Over 670 restored resumptions played nothing twice.
The late frames fit a thread that stood still after its last look at the clock, but that is not proved.

It also found that a speaker's name is empty while the next grant is pending, and that of two apps which restore at once, the one that is seated last wins.
One wiped member of the registry was not refilled in 40 s on starved cores; five others were.

It did not exercise scale, overload of joins, distance, wrong clocks, power cuts, WHIP, real browsers or the player.
