# Ten thousand rooms on real sockets

`ten-thousand-rooms.toml` passed in the simulation, where a datagram costs nothing. On 24 real cores it delivered 40% of its frames, and 28% in a second run. Each figure here is one run.

## What we found

**Most of a broker's datagrams were not audio.** Each of 20,000 speakers pinged two brokers five times a second, and each ping drew a status and a clock reading. By arithmetic that is 600,000 datagrams a second,
beside 270,000 of speech and comfort noise. Now a quiet speaker pings once a second (fe2cd7a).

The pings were quick for reasons, and each had to be kept another way. A lost grant was fetched by the next ping, so the broker now repeats it (`Reminders`). A backup takes over from a source after 300 ms of silence,
so a speaker with a twin does not rest, and one that rests says so in its ping. A first clock reading can be lost, so nobody rests without one. What remains is that a resting speaker notices a restarted broker up to a second later.
That is why only a broker with over 250 sessions allows it: a final's caster should not pay for a saving that nobody needs.

**A voice server read every room's object 500 times a second,** to see whether it was due. `Audiences.onTick` led its profile. The due times are now one array (a0fa839). The voice servers' CPU did not
fall measurably: a loop that is a third busy seems to spend what it saves on more, smaller turns.

**Listeners came before their rooms.** Only 17,000 of 20,000 got a seat, and I first suspected my new queue of hellos. But those who waited longest were all in rooms with high numbers. The drill allowed 1 ms
to open a room, and cold nodes on a shared machine opened 470 a second (180 to 630 over four runs). It now allows 3 ms, which is not timed, and says when the rooms are open (ab1e39a).

## Where it stands

On 32 virtual cores, in alternating runs, both with 3 ms to open a room. The smaller sizes keep 1.8 listeners a room, and the match. The later build also has ac84fde, which made a broker's datagrams cheaper.

| Rooms | Build | Verdict | Delivered | Worst gap | First frame | Clients' lag | Brokers' cores |
|---|---|---|---|---|---|---|---|
| 10,000 | 69f3693 | void | 74.6% | 7,117 ms | 9.5 s | 2,127 ms | 5.6 |
| | c754019 | void | 99.1% | 3,344 ms | 3.4 s | 233 ms | 3.8 |
| 7,000 | 69f3693 | failed | 99.998% | 257 ms | 1.42 s | 124 ms | 4.2 |
| | c754019 | failed | 99.9998% | 166 ms | 1.05 s | 89 ms | 2.5 |
| 5,000 | 69f3693 | passed | 100% | 84 ms | 0.26 s | 39 ms | 2.9 |
| | c754019 | passed | 100% | 130 ms | 0.44 s | 77 ms | 1.9 |

In the last run the host withheld the most time. On 24 cores beside other work nothing passed: 6,000 rooms once missed only the first frame, before the drill waited for its rooms, and later 5,000, 6,000 and 7,000 were void.

The limit is the machine. At 10,000 rooms on 24 cores, the simulated clients took 8 cores, the compilers of fifty cold JVMs up to 4, and the relay's own loops 8, none of them over 40% busy.
The start is the worst of it: every room's script opens with speech, so for the first seconds all of them talk, which is seven times the steady load, while the listeners join.
Staggering that might pass, but it would be another scenario. I left it.

On a quicker and quiet host of 32 cores, the unchanged scenario passed at d89ae6c, whose relay was no different: the clients lagged by 45 ms, and the brokers took 2.5 cores.

Comfort noise is still dear. Each such frame goes up three times, and is followed by beacons at the pace of speech.

## On many hosts

`final-with-rooms.toml` was rehearsed once at c7e67fb, with all 10,000 rooms and all faults, but 30,000 listeners and three voice servers a cell, on 48 machines.
The floor by arithmetic, on each lane: 71,000 frames of speech a second, 64,000 datagrams of comfort noise, and 54,000 of pings and clock readings. That is 38,000 for each of five brokers. Each got about 45,000.

The rooms were open after 17 of the 33 s that they are given. Of 88.7 million frames none broke a rule, the worst gap was 415 ms, p99 was 141 ms, and a cell rejoined in 4.1 s. The run still failed: one listener missed 6 frames of 476.

**Two brokers are too many for one host's trunks.** One thread hands a host's servers their datagrams, at 5.4 µs each. While all rooms talked at the start, it fell up to 2.9 s behind on the four hosts with two working brokers, and stayed behind for 6 to 24 s.
It kept up on the two with one. The brokers dropped 6.9 million frames as too old, and a listener waited 4.6 s for its first. That is the likely cause of the six, though the record does not say when they were lost.
Each broker now gets a host. A thread for each server would have done too, but the rig would have gained a queue for one scenario.

**The registry's leader spent half of its thread on 110 hand-offs a second.** A follower spent a sixth. Each word from a cell or a broker had it look at all 50 open fences, so the work grows as the square of the rate.
It now rests 40 µs for each fence beyond the first. Waking only the fences that a word concerns would need no such number, but a cell's progress concerns them all.
In two pairs of simulated runs with 700 busy rooms, the barrier's samples in a profile fell from 286 and 517 to 67 and 123, and the hand-offs' p99 went from 620 to 623 ms. Neither change has been rehearsed again at this size.

**A broker with 2,000 rooms takes 6 s to replace,** of which the last 3 are its cold spare's 4,000 handshakes. The other lane carries on meanwhile. The longest silence in a hand-off of those seconds was 2.8 s. We left it.

A host's record was 673 KB, of which 430 were for its rooms. Five merged in 6 s.
