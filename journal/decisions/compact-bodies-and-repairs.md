# Compact bodies, and what repairs cost

Traffic is 98% of a final's bill. [An earlier step](fewer-bytes.md) left an 80-byte frame at 102 bytes. We wanted 99, hoped for 95, and have 98.

## Every byte

For one datagram of three frames over IPv4, as in `bench fanout`:

| | Before | Now |
|---|---|---|
| IP and UDP | 28 | 28 |
| Type, session, tag and stamp | 13 | 13 |
| Flags, `nextMs` and `holdMs`; now shape and lanes | 3 | 2 |
| Grant and sequence | 5 (9 in 0.3.0) | 5 |
| Media time | 4 | 4 |
| The frames' flags, ages and lengths | 8 | 1 |
| For each frame, with its 80 | 100.3 | 97.7 |
| Measured, with beacons | 100.7 to 101.0 (0.3.0: 102.2) | 97.5 to 98.3 |

Frames of varying length add 2 to 4 bytes to a datagram, and so do capture times that jitter. A long show adds up to 3 in the grant and the media time, and a replaced broker up to 6. So a real encoder gets about 99.5.
With the final's caster, who also pauses, the simulation went from 105.0 to 103.1 bytes for each frame played. IPv6 adds 6.7.

Keep-alives are not in those figures. By their fields, the two pongs of each 3 s add 1.3 bytes to a frame, and the two pings are 1.2 in the other direction. 61 bytes of each are the headers and the seal.

## Why not 95

That leaves 4 bytes behind the stamp, so the grant, the sequence and the media time would have to come from earlier datagrams. We designed it and did not build it. A listener whose outage covers a hand-off could then read nothing until it had asked.
The safe form waits for a lease or more after each hand-off, and still needs 20 bits of media time because pauses move it. That comes to 96.0, and about 1% of a show with two casters. A shorter tag would also do it, by weakening the only protection against forged audio.

## Repairs

The simulation played the final's caster to 300 phones for a minute, with one seed: 1% loss in bursts of two, 25 ms of jitter, and three frames a datagram. Each cell is the bytes sent for a frame played, and the share played.

| Way | Round trips of 40 to 90 ms | The same, with bursts by time | 110 to 170 ms |
|---|---|---|---|
| Nothing | 104.4, 99.06% | 104.3, 99.03% | 105.4, 99.06% |
| Only ask | 106.9, 99.91% | 107.5, 99.84% | 108.0, 99.36% |
| Only repeat | 167.0, 99.55% | 176.6, 99.76% | 166.8, 99.51% |
| As before: ask, and repeat unless two round trips fit | 110.1, 99.91% | 112.1, 99.82% | 168.9, 99.68% |
| That, asking only once in a round trip | 108.4, 99.85% | 110.3, 99.81% | 167.7, 99.67% |
| That, not asking for an overdue datagram | 110.1, 99.49% | 110.7, 99.59% | 167.8, 99.52% |
| Repeat unless one round trip fits | 106.9, 99.92% | 107.6, 99.83% | 141.6, 99.58% |
| Repeat unless one and a half fit | 107.0, 99.92% | 107.4, 99.84% | 166.6, 99.68% |
| **That, and also above 2% loss** | 108.0, 99.91% | 110.0, 99.81% | not run |

We first took the last but one, and `PhoneTest` failed at 140 ms and 5% loss. Asking leaves about a tenth of the loss however often it fits, so the rule must look at the loss too.
That also cured a marginal case. At 90 ms and 5% loss, the worst of ten phones played under 99% in 3 seeds of 20, and now in none. Such a phone now gets repeats, and so costs more than before.

A far phone still costs 60% more than a clean link, for 0.3% of its frames. That is the largest saving left, and it is a choice of quality.
