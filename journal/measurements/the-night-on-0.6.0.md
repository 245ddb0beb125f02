# The night on real machines, for 0.6.0

## Questions

1. Does the night run at all on real processes? It has never had a verdict. A quarter of its rooms, with the full load on each broker and bridge, needs 250 cores, which one machine lacks.
2. Does the registry keep its leader and its healthy brokers under 50,000 rooms, with no violation, and does the final beside them keep its limits? That load is on one group of five, so only the full size shows it.

## Answers

1. It runs. Its verdict is **void**, since stalls of the listeners' hosts excused 8.7% of their time, where 5% may be. It would have failed anyway: the hosts that never stalled had the same worst gap and the same share of frames.
2. **No.** The registry finished 368 hand-offs a second, of about 2,000 that the rooms wanted. The lead moved once with no fault, one starved broker was deposed with no fault, and the final missed its limits. No frame was out of order, doubled, wrong or fenced, and no acknowledged write was lost.

The report counts 990 frames as late. None was measured at over 400 ms: they were within the hosts' clock error, 42 ms, of that limit. The same 42 ms are added to `latency_p99_ms`.

## The runs

Each ran once. The night had 86 listeners' hosts, where its list has 96, to fit the clusters' budget. A [quarter](failed/quarter-night.toml) has 12,500 rooms, four cells and a final of 60,000. In the first, 11 of the 16 brokers' hosts had only 3 cores. The second had 8 in each, and a later build, so it does not show what the cores alone gained.

| | [First quarter](failed/quarter-night-1.json.gz) | [Second quarter](failed/quarter-night-2.json.gz) | [The night](failed/night-0.6.0.json.gz), on ae7081c9 | Limit |
|---|---|---|---|---|
| Verdict; machines | Failed; 49 | Failed; 49 | Void; 215 | |
| Listeners' time excused | 0.02% | 4.3% | 8.7% | 5% |
| Worst gap, s | 9.1 | 2.6 | 28.0 | 0.5 |
| Delivered | 97.4% | 99.5% | 96.1% | 99.9% |
| Latency at p99, ms | 324 | 252 | 283 | 250 |
| Frames within the clock error of being late | 2 | 0 | 990 | 0 |
| Worst rejoin, s | 15.4 | 4.2 | 18.4 | 5 |
| Hand-offs judged; their p99, s | 46,650; 2.5 | 46,996; 2.6 | 49,329; 49.7 | |
| Answers of 200; of 503 | 113,498; 11,114 | 116,243; 6,466 | 70,145; 1,237,621 | |
| Members not listening, s in all | 6 | 9 | 183 | |
| Datagrams that brokers shed | 3.7 million | 56,000 | 9.6 million | |
| Cores of brokers; of the registry | 8.1; 3.3 | 11.1; 3.2 | 37.3; 7.4 | |

So four times the rooms got the same number of hand-offs. Only 24.5% of the night's were done in 5 s.

[Ten thousand stages](ten-thousand-stages-passed.json.gz) passed, on the second quarter's machines. [Its figures](../decisions/small-rooms.md#the-question-for-real-machines) are with its design.

## Where the time goes

The night lasts 130 s by its script, so the times that count are the waits in it.

| Single requests | Typical | Slowest 1% | Limit, and how it is counted |
|---|---|---|---|
| A small room's hand-off, until its speaker is on air | 10.6 s | 49.7 s | 1.1 s: the simulation below, with these distances and free CPU |
| The final's 17 hand-offs | 1.4 s | 3.1 s, the worst | The same |
| Capture to play, without the clock error | 138 ms | 231 ms | Up to about 130 ms of distance: half of the longest round trip, 216 ms, and both links |
| A first frame | 203 ms | 818 ms | Not counted |

The typical hand-off counts the 8,628 that had no answer at the end, with their wait until then. The report's "call to the registry", 8 s, rests on only seven reads.

| Each listeners' host's longest, ms | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Arrivals: first frame | 957 | 1,101 | 1,652 | Its voice host had 3.1 cores stolen |
| Arrivals: gap | 620 | 774 | 1,583 | Its voice host had 7.8 threads waiting for a core |
| Gaps that began from 50 s | 921 | 20,448 | 27,966 | The crash at 58 s: [see below](#the-gaps-in-asia) |
| A broker crashes at 58 s: gap | 19,019 | 23,864 | 25,635 | The same |
| A bridge crashes at 68 s: gap | 1,315 | 5,898 | 15,336 | The same rooms, still on one lane |
| The leader crashes at 76 s: gap | 2,142 | 5,803 | 10,667 | The same |
| 200,000 arrive from 90 s: first frame | 2,301 | 2,616 | 3,164 | Both hosts had 3.6 cores stolen |
| Asia is lost at 110 s: gap | 11,360 | 13,551 | 14,536 | [See below](#the-final) |
| The same: rejoin | 16,852 | 17,598 | 18,420 | A small room, unheard until the end |

| Cores, from 50 to 58 s | Have | Stolen | Idle | The product: computing | In the kernel, mostly sending | The rig | Other programs and interrupts | The product's threads that wait for a core |
|---|---|---|---|---|---|---|---|---|
| Voice hosts | 448 | 90 | 143 | 70 | 70 | 35 | 41 | 149 |
| Brokers, bridges, directories, registry and studio | 386 | 60 | 163 | 47 | 23 | 25 | 68 | 82 |
| Listeners' hosts | 688 | 122 | 329 | | | 185 | 53 | |

Disks took 1.2 cores of waiting. Hand-offs mostly waited, in their callers' pauses after a refusal: the registry had 7 cores in use, and its hosts had idle ones.

## Why the registry finished so little

**The window lost its measure of distance, and the throttle then held each member to 32 rooms.** No CPU needs to be short for this.

1. A member offers a call again every 200 ms until its own log has it. Between these regions that takes 400 ms and more, so most calls are offered two or three times.
2. `Admissions` knew a copy only while the call was in the window. A copy that came later was begun as a new call, and the first copy's progress could then finish it within a few milliseconds.
3. `InFlight` took that for the way's length. In a trace, its time for a lone call fell from 416 ms to 0 in half a second, and stayed there, since only a call that is alone can raise it. The least window fell from 919 to 32.
4. The line was refused. Each refusal lowers a member's `Throttle` by one room, and each call raises it by a sixteenth, so all five fell to their least, 32 rooms. **Five times 32 rooms in 0.4 s is 400 calls a second.**
5. After a second without a refusal the limit goes, all the waiting callers come at once, and it starts again.

The night has no trace of the window, so steps 2 to 4 are from the simulation. Its records agree: it finished 368 a second, and never over 612 for long. The members refused about 9,500 calls a second, which is most of the 12,000 rooms asking once a second. The quarters wanted about 500 a second, which is near that floor, and so showed little.

[The simulation](the-night-on-0.6.0.patch) has the night's cells, brokers, distances and 12,000 rooms that hand off, with no audio. A room asks 1 to 9 s after its last answer, so with distance they want 1,970 a second. One run each, measured from 12 to 22 s:

| Regions | A datagram costs a member | Change | Finished a second | Refused a second | Typical; p99, s |
|---|---|---|---|---|---|
| Together | Nothing | | 2,399 | 0 | 0.03; 0.04 |
| Together | 65 µs | | 1,969 | 1,804 | 0.2; 7.5 |
| Apart | Nothing | | **1,011** | 5,240 | 2.4; 10.6 |
| Apart | Nothing | No throttle | 1,825 | 1,396 | 1.7; 5.5 |
| Apart | Nothing | **Copies are known for 4.5 s** | **1,973** | 0 | 1.1; 1.1 |
| Apart | 65 µs | | 1,369 | 2,835 | 2.3; 14.4 |
| Apart | 65 µs | A leader that is behind keeps a window that grows with distance, and not 32 | 1,502 | 2,249 | 2.2; 13.9 |
| Apart | 65 µs | **Copies are known for 4.5 s** | 1,580 | 1,596 | 1.4; 5.1 |

The old rule swings, which is why a cost for datagrams could raise its figure. `Admissions` now knows a copy for as long as its call can live, and `FarRegistryTest` fails without that. **The night has not run with this change.**
Every earlier test of overload, and `bench handoffs`, had the members in one place, where an answer comes before any copy is sent.

**The members' hosts made it worse,** and probably explain why the night got a third of what the simulation did.

- The leader's thread ran for 0.6 to 0.9 s of each second and waited for a core for the rest, so it had no slack. That is about 65 µs for each datagram, which is where the simulation's figure comes from. The first leader's thread was full at 2 s, and it handed over then.
- Each member shared its host with a broker, whose threads go first, and with the rig's trunks. [The manual](../../docs/sizing.md#many-rooms) says to give it a host with no audio role. The second member's host had 3.7 of 8 cores stolen.
- A refusal took about 0.3 ms of the HTTP threads, 0.7 core at each member. That is a result of the overload, which then adds to it.

| Other guesses | What was found |
|---|---|
| The rule that a leader which is behind keeps only 32 writes open. This was my first guess | It ignores distance too, but mending it alone gained 10% |
| Hand-offs that wait for slow brokers hold others' places | No. A place is free once the cells have the notice, before any broker promises |
| Retries with no pause | No. `ApiClient` pauses for a second after `overloaded`, and the drill's 50 ms come only after its 8 s. The pause has no jitter and does not grow |
| The log, with only 8,066 entries | No. An entry holds all that waits, and the log's threads used under 0.2 core |
| The lead moved 11 times | That is a sum over five members. It moved at 2 s and at the crash of 76 s |

## The gaps in Asia

They did follow a fault. A gap is dated from its last frame, and a speaker may pause for 2.5 s, so the report puts some before the crash at 58 s. Of 159 rooms with a gap over 5 s before the loss of the region, all were in Asia, and 107 came back between 87 and 90 s. The worst gap that ended before 58 s was 1.6 s.

- **Lane A was as good as lost for 30 s.** The crashed broker's slot went to the spare `broker-a19`, whose host had 2 to 3 of its 6 cores stolen. It shed 890,000 datagrams and admitted 447,000 frames, where a healthy broker admits 2.5 million in that time. It carried something of 654 of the slot's 1,187 Asian rooms.
- **Nothing replaces a broker that answers but sheds most of its audio.** `Warden` looks at silence, promises and reach. It deposed the spare at 85 s, when it at last missed its probes, though the first broker had been restarted at 62 s. Half of the rooms were back by 88.5 s.
- **Lane B did not cover.** It played no frame in that time for 219 of those rooms. Its brokers are in other regions, 146 to 216 ms there and back, and the trunks added up to 300 ms. Asia's bridges dropped 2.2 million frames as too old on lane B and 0.4 million on lane A, and 1.5 million of those were at one starved bridge. Age is the likely cause, but no counter is by room.

## The final

Before Asia was lost its worst gap was 1.8 s, in the push. **84% of all missed frames came after Asia was lost,** and 44% of all were in one cell of Brazil, `cell-8`. These two figures are for all rooms; the final had 92% of the listeners.
The gap of 4.8 s was there too, from 121.8 s, in a cell that no fault had touched. As 160,000 listeners rejoined, five of that cell's seven hosts were 73 to 86% busy, and the other two had nearly half of their cores stolen. Its servers thinned cover, refused repairs, and lost 750,000 datagrams in their sockets, and its trunks took up to 458 ms.
Brazil's frames were typically 163 ms old, so they had little time to spare. The registry had no part in this that the records show: the final's hand-offs have their own line, and all 17 were answered.

## Two lines in the logs

**`broker-b1` was deposed at 10 s, "silent for -38 ms".** The deposal was right, and the figure had no part in it. The broker answered probes but made no promise for a hand-off, which is the reason that the line gives. Its host had 3.7 cores stolen, and it shed 556,000 datagrams.
The figure is negative because `Hearing.listenedNs` counts the present turn as listened, and takes that back if the turn proves late. An answer that was dated in such a turn lies up to 100 ms or so in the future, which only delays a deposal.

**"Failed writing configuration", at `registry-3`, 15 s after its restart.** Ratis writes `raft-meta.conf` through one temporary name from two threads with no lock: the one that applies the log, and the one that takes a snapshot. The applier found the temporary file gone, so the other had probably just renamed it. That is from Ratis's code, and was not reproduced.
Ratis logs it and goes on. No start depends on that file, since `Repair` makes it anew from the snapshot and the log.

## What stands in the way

1. **The leader's one thread.** At 65 µs a datagram the simulation finishes 1,580 of 1,970 a second even with the change. The next night should give the members hosts of their own, as the manual says.
2. **The throttle and the rule for a leader that is behind still have floors of 32,** whatever the distance. A real overload between far regions can therefore fall well below the peak. Copies also still cost the leader a datagram and often a command in the log.
3. **A broker that is up but starved keeps its slot,** and a spare is chosen with no regard to its speed.
4. **A room in a far region has one useful lane** when the way is slow, since its other broker is a round trip away.
5. **The machines.** A fifth of the voice hosts' and listeners' hosts' cores were stolen, and 119 of 215 hosts stood still at some time. On such machines the night cannot get a verdict.
