# What the fixes of 0.4.0 cost in speed

The directory, the dating of frames, the numbering of sources and the voice server's structure were all redesigned for correctness. This checks that they made nothing slower.
Each pair ran three times in turns, 0.3.0 (e3abb865) first, on 32 virtual EPYC cores. **The machine's host was busy in most runs,** so only large differences mean anything.

## The directory, at 204dee05

`bench directory`: 200,000 listeners and 40 servers, in seconds.

| Round | 0.3.0 | New |
|---|---|---|
| First joins | 7.7, 4.9, 3.7 | 6.1, 5.5, 5.3 |
| Rejoins by token | 12.2, 7.4, 6.7 | 9.8, 7.1, 6.4 |
| The same, with the leader killed | 8.1, 6.9, 6.2 | 8.6, 5.8, 5.5 |
| Rejoins by receipt | | 6.3, 4.9, 5.3 |
| Seconds that the cores waited for the host | 309, 120, 58 | 196, 83, 51 |

A rejoin by token takes 175 to 190 log entries where it took 442 to 467, and one by receipt takes 6 to 10. **The time hardly moved, even with almost no commit.**
So the guess that commits bound this benchmark was wrong, at least on this machine. It has not been profiled. All 40 servers sign their receipts in the one process, which is the first thing to look at.
First joins were slower in two pairs of three. After the leader was killed, lists took 2.5 to 3.5 s more to settle.

## Fan-out, joins and the API, at 6adfe073

These ran side by side on cores of their own, beside a `bench directory` that failed to start on the new build. Only in the third pair did neither run wait for the host.

| | 0.3.0 | New |
|---|---|---|
| µs a delivered frame: 5,000 listeners with standbys, three frames a datagram | 2.96, 2.97 (did not hold), 2.17 | 2.56, 2.19, 2.28 |
| µs a join, at 3,000 a second | 407, 404, 345 | 340, 319, 337 |
| Quiet hand-offs a second, 64 callers | 1,070, 1,514, 1,440 | 1,345, 1,706, 1,803 |

None shows a loss beyond the noise. Not timed: brokers and bridges by themselves, a directory of five members, 10,000 writes a second, and the later changes to the lane merge and the SDK.
