# Faults when the servers are nearly full

The goal is a gap of 100 ms, or 200 ms with bundling, with every voice server at 80% of its capacity. The work below met it at about 75% of a core, and in half of the runs above 80%; [the rest](../decisions/a-lost-neighbours-burst.md) came later. The figures are in [docs/performance.md](runs-up-to-0.2.0.md#faults-near-capacity).

The drill needs six servers: with five, the survivors of one death are at 100% by arithmetic. Three servers to a core were tried first, on six cores in all, and both runs were void, with the clients 2.6 and 4.6 s behind.
We took 80% of capacity to be 80% of the core, as idle time shows it. That is a little harsher, since a core does not hold at 100%. From second to second a core's load varied by 10 points or more.

## The first runs, at 653f15b

The sizes were guesses from the benchmark, and three of them were changed afterwards to come nearer 80%.

| Path, frames a datagram | Listeners | Load before the faults | Result |
|---|---|---|---|
| UDP, 1 | 15,000 | about 70% | passed: 93 ms |
| AF_XDP, 1 | 21,600 | about 83% | failed: 251 ms |
| UDP, 3 | 44,400 | about 80% | void: collapsed after the server was lost, with the clients 3.8 s behind |
| AF_XDP, 3 | 60,000 | over 90% | void |

They showed two faults, both fixed in 64a4738 and held by `FixedBundleTest`:

- **A fixed bundle was also a maximum.** A wave that had waited long enough for a fourth frame was sent two datagrams, so a server that fell 20 ms behind doubled its work. It now packs what has piled up.
  The same 44,400 listeners then came through a lost server, with the survivors at 95 to 100% of their cores.
- **One window of 120 ms over 90% made a server say that it was busy,** and a listener waits 120 ms longer for a busy server, also for one that has died: 200 ms in the simulation. It now takes 400 ms of such load.

## When to say "busy"

The second fix was not enough. A server also called itself busy whenever a wave had waited 20 ms, and at 80% a pass takes 16. So we tried saying it only at 20 ms more lag, or 97% load (b0b7628).
Worst gap in ms when a server is paused and when one is lost, one run each. Other work shared four of the clients' cores during most of the second column, though no client fell more than 61 ms behind:

| Path, frames a datagram | Busy early (52adff2) | Busy late |
|---|---|---|
| UDP, 1 | 212, 91 | 90, 90 |
| AF_XDP, 1 | 210, 210 | 90, 88, at about 72% load against 78% |
| UDP, 3 | 249, 263 | 131, 292 |
| AF_XDP, 3 | 245, 243 | 131, **674**, which breaks the promise |

Saying it late takes the 120 ms off every failover. But with three frames, the survivors fall behind as they take the seats over, and their own listeners, not told to be patient, ask for cover too:
139,000 covers against 31,000, and 81,000 datagrams lost at full sockets. A server with one frame gets out of that by packing two; one with three has little left to gain.

So for a while a server said it late below three frames, and early otherwise (571e307), and a lost server cost 250 ms at three.

## Seeing the moment

Both columns had taken "busy" for one decision. A trace of each server every 100 ms (longest wait of a wave, covers, datagrams read) showed that it stood in for three separate shortages:

| When | What each survivor gets | Cost |
|---|---|---|
| The first 60 ms | 1,500 requests for cover | Waves wait 35 to 45 ms, against the 40 that a listener allows. Its own listeners then ask for cover too |
| From then on | A fifth more listeners | 96% of the core or more, so a lag never drains |
| After 500 ms | 1,500 claims for seats, and 3,000 handshakes for new standbys | Waves wait up to 90 ms |

Each got its own answer (c095d91):

- **A margin in the promise.** A bundling server over 70% promises its next datagram within 115 ms, not 75. That is 40 ms of patience where "busy" was 120, and it needs nothing new in a client.
- **A fourth frame, at once.** We had thought that a late server packs more by itself. It does, but only once it is a whole bundle behind, so it stays 60 ms late with its core full.
  Now one wave that waits 35 ms raises the bundle, and half a second of room lowers it (`Surge`). A wave is also due by the frames that it has waiting, not only by its phase, so a change of size costs no short bundles.
  This holds for a fixed bundle of three too: dropping frames to keep a setting would help nobody. The drill's mean stays under 3.1.
- **Lost standbys are replaced at a pace,** a sixth of a server's listeners a second. At first this held newcomers back as well, which would have helped a stampede and left them without P4, so they are exempt.

| UDP, 3 frames, 44,400 listeners; one run each | Paused, lost (ms) | Frames lost |
|---|---|---|
| Before | 270, 254 | none in faults; 65,000 skipped in all. Void |
| Margin and surge | **335**, 170 | 11,669 |
| And the pace | 175, 170 | none |

In the middle run a second server stood still for about 150 ms just as the first was paused. We did not find why. The pace does not explain it, since a pause of 0.3 s moves no seat.
On one core the audio thread outranks the JVM's own, and the next run's log had one safepoint that took 36 ms to reach; the machine was also shared.

## Trying to reach 80%

The passes were at 69 to 76% of a core, since the host had grown quicker than when the scenarios were sized. We enlarged them by 11 and 16%, just as the host grew slower: 87 to 89%, at a mean of 3.4 frames a datagram, which is past capacity.
One of those four runs failed at 211 ms, and three were void. We put the sizes back. The host then withheld up to 126 core-seconds a run, and ten runs in a row were void, with the clients 0.3 to 4.4 s behind.
A void run gives no verdict, but those at 81 to 86% with the least lag had gaps of 210 to 238 ms, so **we do not expect the present code to hold 200 ms there with any margin.**

Several of the worst gaps came 0.8 to 1.5 s after the loss, when the seats are claimed, and not in the failover itself. The trace showed waves waiting up to 90 ms then, before standbys were paced. Spreading the claims is still untried.
Load is also a poor ruler: it barely changes between 22,000 and 49,000 listeners, probably because a sender pays to wake an idle receiver's core. A drill should find the capacity first, and then size itself.

On a second machine, with AF_XDP at 70 to 73%, the two builds took turns. bf207f0 gave 204 ms with 4,647 frames lost, one void run and one that timed out; 6608c9a gave 258, 142 and 131 ms, the first with 6,175 lost while its host withheld cores.

## Waking up

A quicker host passed 60,000 and 70,000 listeners (79 and 85% of a core) at 130 and 171 ms, with the code that had failed. At 76,000 the drill lost **one frame** in 197 million, just after the pause.
I nearly put that down to noise. Twelve pauses in one run lost 27,574, with gaps up to 304 ms. Each listener then printed its last eight datagrams at any loss, and there were three causes, all in the half second after the server woke:

| Cause | Who lost frames | Change (378e2f2) |
|---|---|---|
| The server's first datagrams hold old frames, and it then spends up to 200 ms on its socket. Its listeners took the first for a recovery, and dismissed their standbys | Its own | A standby rests only once the server has shown its newest frame, and leaves none out |
| It took its own pause for a silence, and so sent the next frame to all 13,000 for whom it stood by | Everybody else | Only a silence that it was awake for counts |
| That frame came ahead of the bundle from a listener's own server. Since its sender was busy, the hole was given 30 ms | The same | A hole waits for as long as the other server has promised |

Listeners that are being covered also no longer ping their silent server. My first fix was for a race that I had only reasoned out, and on real sockets it changed nothing: 27,871 lost. The second cause, which I had not thought of, was most of it.
In simulation, with a pause of 300 ms at 100, 112 and 125% of the test's load:

| | Runs that lost a frame | Worst gap |
|---|---|---|
| Before | 17 of 18 | 387 ms |
| No rest for a busy standby until the server is level; a wait at a skip | 17 of 18, a quarter as many frames | 326 ms |
| And the second and third changes | 12 of 18 | 325 ms |
| And a busy standby's frames count as owed by the server | 5 of 18 | 309 ms |
| In its place, one rule for every rest (kept) | 0 of 36 | 182 ms |

The repeated pauses on real sockets never gave a verdict afterwards. The host had slowed, so 76,000 was far past its capacity (over four frames a datagram), and three runs were void. They lost 2,265, 40,389 and 509 frames, the second with covers rationed.

## Measuring the capacity first

`tools/capacity/run` climbs in steps until the bundle is larger than was asked for. It showed why fixed sizes had been hopeless: within 70 minutes the same six cores held 31,680 and then 22,505 listeners at one frame, with next to no time reported as stolen.
A trace caught one core at half speed for seconds, and its listeners' gaps of 238 and 255 ms with it. To the drill that is a second fault, which it did not make.

The first series, at b4bf93a. Load is the cores' busy time around the first two faults:

| Path, frames | Capacity found | Drilled at | Load | Worst gap, ms |
|---|---|---|---|---|
| UDP, 1 | 22,505 | 80%, 80% | 70%, 87% | 90, 92 |
| AF_XDP, 1 | 36,800 | 80%, 80% | 96%, 91% | **199, 207** |
| UDP, 3 | 61,200 | 80%, 80%, 100% | 76%, 74%, 84% | 172, 169, **206** and 1,280 frames lost |
| AF_XDP, 3 | 66,000, the lowest step | 80%, 80%, 100% | 75%, 56%, 71% | 170, 171, 169 |

**The bundled passes flattered us.** Joins raise the bundle, and it falls back to three only when the load at four is under 71%. So the stairs find that threshold, and 80% of it is the old 70% again. The tool then drilled bundles at 100% of its figure.
It also means that a server between about 80 and 95% keeps a fourth frame, and 20 ms of latency, that it could do without. Probing downwards would cure that, and was not tried.

**The unbundled failure was the product's.** A server with a fixed bundle of one said "busy" after 400 ms over 97%, though it lagged by no more than a frame. In simulation that made 197 to 213 ms in seven kills of eight. Without it they gave 86 to 121 ms, for half as many covers again (3baf0db).

A second series never got past its stairs: the host withheld 50 to 110 core-seconds a run, and no mode held even the lowest step. So the runs at 3baf0db were sized by load after all, and five of the ten that were not void passed:

| Path | Frames a datagram, over the run | Listeners | Load | Worst gap in ms: server paused, server lost | Frames lost | Verdict |
|---|---|---|---|---|---|---|
| UDP | 1.02 | 20,000 | 87% | 90, **162** | 0 | failed; the clients themselves lagged by 100 ms |
| UDP | 1.03 | 20,000 | 96% | **108**, 91 | 0 | failed |
| AF_XDP | 1.00 | 23,000 | 76% | 90, 89 | 0 | passed |
| AF_XDP | 1.01 | 23,000 | 81% | 88, **157** | 0 | failed; the host withheld 37 core-seconds |
| AF_XDP | 1.01 | 23,000 | 83% | 89, 87 | 0 | passed |
| UDP | 3.35 | 58,000 | 87% | 170, 175 | 0 | passed |
| UDP | 3.55 | 58,000 | 88% | 165, **213** | 3,462 | failed; 16 core-seconds withheld |
| UDP | 3.58 | 58,000 | 88% | 173, 174 | 0 | passed |
| AF_XDP | 3.79 | 66,000 | 86% | 266 at worst | 38,485 | void; another test shared the machine |
| AF_XDP | 3.87 | 66,000 | 82% | 249, **263** | 11,742 | failed; 31 core-seconds withheld, and that test ran during its start |
| AF_XDP | 3.64 | 66,000 | 85% | 172, 196 | 0 | passed |

Of those runs, six were on another machine, where ca7df69 and 3baf0db took turns:

| | ca7df69 | 3baf0db |
|---|---|---|
| UDP, 3 frames, 84 to 88%: frames lost in the pause | 3,774, 4,463, 1,176 | none |
| The same: worst gap, ms | 251, 255, 176 | 175, 213, 174 |
| AF_XDP, 1 frame, 74 to 87%: worst gap, ms | 95, 88, 90 | 90, 157, 89 |

The pause is cured. **The change to "busy" is not shown to help on real sockets, and may hurt.** Between 80 and 87% at one frame, two runs of three with it had a gap of about 160 ms, 1 to 2 s after the loss, and none without it did. Each of the two had a stall of the host or the clients
that could explain it. At 96% it gave 108 ms, where there had been 199. It stays for that and for the simulation, and wants a quiet machine.

**Spreading the claims** over half a second was no gain. The survivors' worst 100 ms held 19 to 28 ms of reading, against 23 to 36, and they still went to six frames. In simulation the gaps were the same. It was not kept then, and [came back](../decisions/a-lost-neighbours-burst.md) once the other bursts were gone.

## What it cost in overload

`OverloadTest` gives four servers a third more than they can send. Saying "busy" only when far behind made it collapse into mutual covers (74% played), so a server also says it from five frames on.
The test then passed, but by its seed. Share of frames played, over many seeds:

| Rule | Seeds under 95% | Worst |
|---|---|---|
| Before all this (bf207f0) | 6 of 36 | 73% |
| Surge | 7 of 24 | 50% |
| And a swamped server rations covers, as on a full network ([taken out later](../decisions/a-survivor-stands-still.md)) | 8 of 36 | 83% |
| And a full core raises the bundle before any wave is late (4c3d2a8) | 3 of 36 | 89% |

The last row was a false gain. The test brings its servers to three frames by reporting full load, so under that rule they began the overload at four or five. Begun at three, it gave 7 of 36 and 83%, and it was taken out.
So about one such overload in five lost 5 to 17% of ten seconds' frames to covers. Seeds 1 to 36 later gave 2 under 95% at ca7df69 and 1 at 3baf0db, the worst at 74 and 72%. A simulated wave there takes 34 ms, forty times a real one, which may be much of the cause.
