# Turning nine in ten away must cost almost nothing

Offered ten times its capacity, a voice server on two cores completed about 70% of its peak. The goal is 90%.

## Where the time went

The peak is set by one worker, at about 290 us of key exchange, token and receipt for each join. A refusal needs none of that. But at 33,000 offers a second,
`top` and `perf` showed the worker getting only two thirds of a core. The loop took 0.46 and its two senders 0.60, and all three outrank the worker.
Each listener cost 2.8 datagrams: a `LOCATE`, a `PROBE`, and for some a `HELLO` or a second try. The senders do little but system calls, so
making the Java cheaper could not help much. There had to be fewer datagrams.

## What was tried

Single runs on a machine that others were using, each against its own figure at 5,000 a second.

| | Datagrams an offer | The worker's share of a core | Joins a second at 33,000 | Of the peak |
|---|---|---|---|---|
| Before (under `perf`) | 2.8 | 0.67 | 1,815 | 67% |
| The doors tell the excess to wait (0cc7b9d) | 1.4 | 0.87 | 2,658 | 87% |
| And the loop sends small batches itself | 1.5 | 0.93 | 3,331 and 3,363 | 96% |

**The door says it.** A newcomer asks a door anyway, so that answer carries the wait. The short way would have been for a door to speak of its own server only. That fits the benchmark, which has one server, and
nothing else: in a cell of forty, a door seldom names itself. So each server reports a *share* of newcomers with its load, and steers it by how many it still has to turn away (`Intake`). A rate would not do,
because a door does not know how many of the crowd the other doors see.

It is a wait on an offer, and not a refusal. A refusal sends the client to five more cells with two questions each, and a released client back after 200 ms.
As it is, a released client ignores the field and costs what it did before. It also jumps the queue, so the share never falls below 2%.
When the first door is in another cell the saving is smaller: three datagrams for four.

**Waking a sender** for a handful of answers took the worker's core while the loop's was about to go idle. The third row raised the least batch worth a wake-up to 64. That would also have pulled part of the fan-out onto the loop,
so 894447d applies it to answers alone, and only while the loop is under 70% busy.

## The first controller lowered the peak

It could halve the share five times a second. Three alternating runs of 69f3693 and bed8bac, with each rate twice in a run, gave these medians:

| Offered | 5,000 | 20,000 | 35,000 |
|---|---|---|---|
| 69f3693 | 3,080 | 2,760 | 2,270 |
| bed8bac | **2,720** | 2,940 | 2,840 |

The ratio looked splendid, and the server was 12% slower at mild overload. Those who hold a turn keep coming for 1.5 s whatever the doors do, so the share fell to its floor, and then the worker had nothing to do.
A model of the queue alone lost 7 to 11% in the same way, and nothing once the share could fall by only a fifth at a time (8f7d9ac). Lowering it only while turns were used up still lost up to 10% there.

An earlier comparison could not tell the two builds apart: 78 to 92% before, and 79 to 93% after. The cost of one join varied by a quarter between phases of one run, as the host's load changed,
and our own load generator kept several cores busy collecting a heap that was too small (bed8bac gave it room). Hence each rate twice, and the worker's share of a core as the steadier guide.

With the gentler fall, c754019 completed 3,000, 3,170 and 2,970 a second at the three rates, and 69f3693 in turn with it 3,010, 2,610 and 2,410: 94% of the peak against 80%, and the peak no lower.
One run of b757ad4 on the shared machine gave only 78%. Its worker took 17% longer over each join in the flood, and had 0.85 of a core against 0.93.

## A slow server collapsed altogether

The queue of hellos was bounded by count: 384, which is 100 ms for a warm core. On a starved or cold one it is seconds, and a listener gives up after 640 ms of silence.
The simulation could not show that, since work took no time there. `JoinFloodTest` now gives the worker 8 ms a job, so that two servers can take 62 joins a second, and offers ten times that.

| | Joins in 3 s, of about 186 |
|---|---|
| Bounded by count (69f3693) | 7 |
| Hellos wait on the loop, 16 at a time go to the workers, and one that has waited 350 ms is refused; offered 830 a second | 126 |
| The limit, now 450 ms, includes the time at the workers, and a slow hello gets `Pending`; offered 830 | 191 |
| And one that would be late is refused at its probe | 188 |

The last step gains no joins. It saves the client its key exchange and half a second, and without it the doors in that test never learned of the flood. Keeping the queue on the loop has a second use:
a ticket, which may be what keeps somebody hearing, and the later steps of a join no longer wait behind hundreds of newcomers.

## A rush is not a full server

With one controller for load, a full cell's rejoin took 10.9 s on real machines, at 500 joins a second for each server. We suspected the listeners' reports of a full network, but the 40 servers had counted only six overruns.
A server called itself full when its load, times its growth after the loss of a machine, passed 80%. That load included the joins, which neither stay nor grow. So the controller throttled them to hold the load there, and told the doors that it had no seats.

`AudioShare` now takes the joins' part out, by counting work in datagrams. Timing the audio itself would have missed its system calls and the sender threads; waiting for a quiet moment to measure in would not serve a server that starts in a rush.
Joins instead wait their turn while audio is late, which is forgotten within two rounds and leaves the server's seats on offer. Only the two together were measured.

Simulated: 8,000 listeners of four servers rejoin, 30% on phones, with three frames a datagram as the least. One run each.

| A datagram costs, µs | Audio's share of a core | All hear again, before | After | Worst gap, before and after |
|---|---|---|---|---|
| 15 | 50% | 5.3 s | 2.9 s | 349, 339 ms |
| 20 | 67% | 8.5 s | 4.3 s | 330, 364 ms |
| 26 | 87% | 12 s | 6.9 s | 346, 364 ms |

`RejoinTest` is a small case of it: 5.0 s before, and 1.8 s after.

## What is left

- The peak is set by [the curves](cryptography.md#later-native-curves-on-voice-servers). A second worker on two cores would raise it, at the cost of the core that is kept for audio; I did not try that.
- The benchmark's listeners give up after 5 s, so it does not see those who were told to wait come back. Each return is one more datagram, every 5 to 6 s. A door answers 50,000 a second, and drops the rest.
- Who gets in is a lottery. Having waited earns nothing.
