# The runs of 0.1.0 and 0.2.0, in full

This is every run behind the older figures of [the performance page](../../docs/performance.md), as it was written down then. A figure that says "measured on 0.1.0" is of that release, and the others are of builds of 0.2.0.
All machines are virtual AMD EPYC. Several figures in one cell of a table are separate runs.

## Many machines

**The final has passed at its full size of 1.2 million listeners, once in three runs.** The other two were void. A full cell misses its rejoin when half of its servers are replaced, and 10,000 rooms beside a final have failed.

*The final* has six cells of 40 voice servers in three regions 40 to 150 ms apart (emulated), 30% of listeners on lossy phone links, and a caster who pauses. It fills from cold
in a minute. Then come a hand-off, a killed and a paused broker, a killed bridge, a killed voice server, a machine really cut off, the registry's leader killed, a cell that
rejoins and a cell lost. Every listener is the SDK with its own datagrams, which cross the network in [trunks](../../docs/drills-on-hosts.md#trunks).

```sh
./stagecast drill plan scenarios/final.toml hosts.toml plan    # then as in drills-on-hosts.md
```

### The final

[The run that passed](../../docs/results/final.json.gz) had 256 machines of 8 cores: 120 with two voice servers each, 121 for listeners, 12 for directories and bridges, and 3 for the registry, brokers and speakers.
Voice servers had a heap of 512 MiB and directories 1 GiB, touched at the start. No host [stalled](../../docs/drills-on-hosts.md#stalls). Bold figures missed their goals.

| | Measured | Limit; goal |
|---|---|---|
| Frames played and checked | 7,541,026,513, with no violation | none |
| Worst gap; on clean links | 466 ms; **458 ms** | 500; 160 on clean links |
| Latency, p99 of the worst cell | 146 ms | 250 |
| Delivered; to the worst listener | 99.99996%; 99.37% | 99.9%; 99% |
| All hear again when a cell rejoins; when one is lost | **3.6 s;** 2.5 s | 5; 3 |
| Frames lost in faults; listeners moved whom no fault touched | **1,735; 1,864** | goals of 0 |
| Longest silence at a hand-off | 610 ms | not judged in this scenario |
| Audio to the departed stops after | 7.2 s | 10 |
| Frames a datagram | 2.85; about 5 in the rejoining cell, for 3 s | |
| Cores used, on average | voice 190, directory 6.4, registry 2.9, bridge 2.0, broker 0.6 | |

The worst gaps came before the first fault, and in an ordinary second the worst clean link had 250 ms. That includes the rig: a host's trunks held a datagram for up to 38 ms in an ordinary second, and its clients lagged by up to 145.

![Gaps and latency over time, with the faults marked](../../docs/results/final.png)

The [whole plot](../../docs/results/final.html) names the faults. These runs did not pass:

| Run | Result |
|---|---|
| [The same build and machines, started too soon](failed/final-started-early.json.gz) | Void: some nodes were not ready, and the cut came outside its window. The worst listener got **97.9%** of its frames. It met the other limits, with a gap of 440 ms and a rejoin of 4.5 s |
| [An earlier build, with 14,300 listeners on a host](failed/final-84-listener-hosts.json.gz) | Void: one host's network fell 4 s behind in the rejoin, and its listeners had gaps of 22 s. One of their joins had no answer for over 10 s. Until then the worst gap was 474 ms |
| [600,000 beside 10,000 rooms](failed/final-with-rooms.json.gz) with 140,000 more, on 144 voice servers and 173 machines ([scenario](failed/final-with-rooms.toml)) | Void, and **far outside the limits:** 93% delivered, gaps of 18 s, p99 322 ms and a rejoin of 8.1 s. Order, fencing and records held. The brokers' machines of 4 cores were full, and the final shared their losses |

### A full cell's stampede

In `scenarios/stampede-full-cell.toml`, 200,000 listeners of 40 servers rejoin at once with no goodbye. Servers are two to a machine of 8 cores, and 20 more play the listeners.
These are single runs, of builds shortly before that of the final.

| Until the last listener hears (limit 5 s, goal 3 s) | [The scenario](failed/stampede-half-replaced.json.gz) | Shorter variants of it |
|---|---|---|
| A plain rejoin | 3.3 s | 3.1 s; 4.1 s with 30% on phones and one machine empty |
| With the directory's leader killed | 2.8 s | |
| With half of the servers replaced by processes started at that moment | **5.9 s;** 99% in 5 s | **7.2 s** |
| With both, and phones | | **8.0 s** |
| Worst gap of a listener who was back already | 297 ms | 347 and 396 ms |

None had a violation or a half-join. **Every run fails with half of the servers replaced.** The survivors' seats are full after 1.5 s, and the new servers take their first listeners after 2 to 4.
[The journal](the-final-at-full-size.md) has the causes and the earlier runs.

## Fan-out

```sh
sudo taskset -c 26-31 tools/fanout/compare    # three rounds of `./stagecast bench fanout`, six minutes each
```

One real voice server, on one core, behind real brokers and bridges. Frames are 80 bytes, 50 a second. Each listener is the SDK with a socket of its own, and checks every frame's tag, bytes and order.
A second server has as many listeners, so that the measured one also keeps a standby session for each. CPU is the whole process's user plus system time, in µs a delivered frame.
A run holds if 99.9% arrive with p99 under 100 ms, and the measured server keeps 99.9% of its listeners.

The peers are Mumble 1.3.4 and a bare C `sendmmsg` loop with no encryption. They take turns with the server on the same core and network path, and send to the same kind of socket.
These are three rounds, measured on 0.1.0, on a virtual AMD EPYC machine whose other cores were busy. Runs of one program differ by up to a third, and [earlier rounds](../decisions/send-path.md#a-second-look-with-cores-of-our-own) met the two UDP targets more often.

| Path | Frames a datagram | Listeners | CPU | Core's busy time | p99 ms | Times as cheap as Mumble | Target |
|---|---|---|---|---|---|---|---|
| Mumble, loopback | 1 | 1,500 | 6.10, 7.47, 7.88 | 6.11, 7.46, 7.88 | 11, 13, 14 | | |
| C loop, loopback | 1 | 2,000 | 5.13, 4.95, 4.16 | 5.12, 4.96, 4.17 | 12, 12, 9 | | |
| UDP, loopback | 1 | 2,000 | 5.69, 6.49, 6.04 | 5.75, 6.50, 6.04 | 13, 15, 14 | 1.07, 1.15, 1.31 | over 1: met |
| the same runs | | | | | | costs 1.11, 1.31, 1.45 times the loop | at most 1.2: missed in two rounds |
| UDP, loopback | 3 | 5,000 | 2.09, 2.27, 2.87 | 2.06, 2.24, 2.99 | 53, 54, 64 | 2.92, 3.29, 2.75 | 3: missed in two rounds |
| Mumble, veth | 1 | 1,500 | 8.32, 8.33, 8.68 | 8.30, 8.33, 8.69 | 15, 14, 16 | | |
| AF_XDP, veth | 1 | 2,500 | 4.26, 3.95, 5.40 | 4.27, 3.96, 5.47 | 13, 11, 17 | 1.95, 2.11, 1.61 | 2: missed in two rounds |
| AF_XDP, veth | 3 | 6,000 | 1.69, 1.95, 2.16 | 1.65, 1.90, 2.12 | 54, 56, 60 | 4.93, 4.27, 4.01 | 6: missed |
| Mumble, send only | 1 | 1,500 | 7.46, 6.62, 7.56 | | | | |
| AF_XDP, send only | 1 | 2,500 | 1.81, 2.00, 2.40 | | | 4.13, 3.31, 3.15 | 3.5: missed in two rounds |
| AF_XDP, send only | 3 | 6,000 | 0.62, 0.69, 0.77 | | | 12.1, 9.6, 9.8 | |

Every run held. The 5,000 took at most 0.72 of the core.
On loopback and veth the sender also pays for the receiver's kernel work. Send-only has the far end drop everything, so it goes by the sender's own count and leaves out the listeners' pings.
No network card has been measured. [The journal](../decisions/send-path.md) has the profile, the floor, and what else was tried.

### Against 0.1.0

`bench fanout --standbys --warm-up 10 --seconds 5`, in turns with 0.1.0 on an otherwise idle machine of 32 cores, with the three rows at once on separate cores. Every run held.

| Path | Frames a datagram | Listeners | 0.1.0: CPU | Now: CPU | Median ratio of the five pairs |
|---|---|---|---|---|---|
| UDP | 1 | 2,000 | 5.68, 6.06, 5.88, 5.96, 5.80 | 6.00, 5.82, 6.08, 6.62, 6.24 | 1.06 |
| UDP | 3 | 5,000 | 2.04, 2.02, 2.02, 2.22, 2.22 | 2.34, 2.04, 2.16, 2.54, 2.24 | 1.07 |
| AF_XDP | 1 | 2,500 | 4.16, 4.54, 4.50, 4.69, 4.61 | 5.04, 4.21, 4.74, 5.36, 5.01 | 1.09 |

**A delivery costs 6 to 9% more than it did.** Single pairs range from 7% less to 21% more. [With 0.1.0](runs-of-0.1.0.md#against-the-baseline-and-on-four-cores), four cores held 3.5 times as many listeners as one, and one core held 12,000 at three frames with AF_XDP and shared sockets.

### Faults near capacity

```sh
tools/capacity/measure scenarios/failover/real/six-udp-3.toml    # one run; the xdp ones need --transport xdp
tools/capacity/compare OLD results.txt faults faults faults      # the table, beside a checkout of 0.1.0
```

Six voice servers have a core each, and 26 more cores of an otherwise idle machine run the other nodes and the listeners, whose round trips are 4 to 20 ms. In turn a server is paused, goes deaf, vanishes and is killed.
Load is the servers' cores' busy time before the first fault. **Every run kept the promise of 500 ms. Five of twelve met the goal, and no mode met it in every run:** 100 ms at one frame and 160 ms at three, with no frame lost.

| Path, frames | Listeners | Load | Worst gap of each run, ms | Frames lost | 0.1.0 in turns with it, which lost no frame: load; worst gaps |
|---|---|---|---|---|---|
| UDP, 1 | 15,000 | 63 to 71% | **103**, 87, 87 | 0, 0, **9** | 62 to 68%; 89, 99, 89 |
| UDP, 3 | 45,000 | 78 to 82% | **184**, 145, 148 | 0, 0, 0 | 71 to 77%; 198, 168, 160 |
| AF_XDP, 1 | 19,500 | 62 to 74% | 88, **123**, 87 | **27**, **1**, 0 | 56 to 62%; 89, 91, 89 |
| AF_XDP, 3 | 57,000 | 81 to 87% | **164**, **180**, 149 | 0, **2,240**, 0 | 75 to 80%; 219, 189, 190 |

Frames lost are summed over all listeners. At three frames the worst gap is shorter than 0.1.0's in every pair; at one frame, on links this short, it is no better.
In three runs of `cpu-overload-small.toml`, a lone server that was offered 6,000 listeners seated 2,468 to 2,603. They got every frame, with gaps of at most 35 ms.
These runs and the pairs above lack a few later changes to the standbys and the SDK. [The journal](failover-on-real-processes.md) has every run.

## Browsers

```sh
./stagecast bench fanout --client whep|websocket --listeners N --frames-per-datagram N --server-cpus 21 --load-cpus 22-25 [--standbys] [--veth] [--wave N]
```

One voice server on one core, with 80-byte frames, 50 a second. A run holds if 99.9% of frames arrive with p99 under 100 ms, at the packing that was asked for. Each further frame in a packet adds up to 20 ms.

### WHEP

Players do ICE and DTLS and authenticate every packet. The runs used `--standbys --warm-up 8 --seconds 15`, so the server also stood by for as many again. Our three rows ran at once on an otherwise idle machine, and changed cores in each of three rounds.
MediaMTX 1.17.1 (`GOGC=400`, `GOMAXPROCS=2`) had the same frames and rule in an earlier series, so not in turns with these. Its players were a small C program that also authenticates every packet, and is not in this repository.

| Server | Listeners | Frames a packet; latency added | Held | CPU a delivery, µs | Share of the core | p99, ms |
|---|---|---|---|---|---|---|
| Stagecast, UDP on loopback | 4,500 | 3; up to 40 ms | 3 of 3 | 3.3, 3.3, 3.0 | 0.73, 0.74, 0.68 | 59, 58, 56 |
| The same | 5,400 | 3, and 3.04 in one run; likewise | 2 of 2 | 3.0, 2.9 | 0.81, 0.79 | 64, 69 |
| Stagecast, AF_XDP on veth | 5,400 | 3; likewise | 2 of 2 | 2.6, 2.8 | 0.70, 0.76 | 59, 60 |
| MediaMTX, loopback | 900 | 1; none | 1 of 3 | 21.4, 21.8, 22.2 | | 353, 99, 437 |

Every frame arrived in our runs. 5,400 is six times MediaMTX's 900. Joins slow down as the core fills, so seating takes about 90 s, and a third run of each row of 5,400 was cut off unfinished after 135 s.
[The journal](../decisions/webrtc-packing.md#the-floor) has the floor, 2.8 µs.

| Measured on 0.1.0, at one frame a packet and with no standbys | Result |
|---|---|
| [In turns with MediaMTX](runs-of-0.1.0.md#browsers) on one core | 2,500 players held in five runs of five, at 7.5 to 7.9 µs. MediaMTX held 900 in two of five, at 22 µs; in earlier series it held 900 three times in a row, and 1,100 once in six. Against 900, that is 2.8 times its listeners, where the goal is 2.5 |
| `--listeners 1000 --wave 1000 --seconds 22`: a thousand more shake hands on the same core, in six runs | The wave took 15 to 26 s. The seated got every frame, with p99 at most 31 ms. Their latest frame took 38 to 54 ms, and once 211 |

### WebSockets

TLS 1.3 over a veth pair, with `--standbys --seconds 10`, so the server also held an idle socket for as many again. There were three rounds on a machine that ran only these benchmarks, several at once on separate cores.

| Cores | Listeners | Frames a record; latency added | Held | CPU a delivery, µs | Cores used | p99, ms |
|---|---|---|---|---|---|---|
| 1 | 2,500 | 3; up to 40 ms | 3 of 3 | 6.1, 5.9, 6.0 | 0.77, 0.74, 0.75 | 53, 54, 55 |
| 4 | 9,000 | 3; up to 40 ms | 3 of 3 | 5.8, 5.6, 5.7 | 2.59, 2.50, 2.56 | 61, 56, 56 |
| 1 | 4,000 | 4.2 to 4.3, for 4 asked; up to 80 ms | 0 of 3 | 4.7, 4.4, 4.5 | 0.93, 0.87, 0.89 | **134, 120, 106** |

Every frame arrived. The rows had warm-ups of 10, 15 and 5 s. 9,000 is not the limit of four cores: a process there could have only 20,000 files open. [The journal](../decisions/websockets.md#cost) has the floor, about 3 µs.

```sh
./stagecast drill scenarios/failover/real/four-websocket.toml --voice-cpus 28-31
```

Four servers with a core each hold 8,000 WebSocket listeners at three frames a record, on loopback without TLS. One is paused for 3 s, and later one is killed. The promise is 500 ms, and the goal 200.

| Run | Gap at the pause, ms | At the kill | Frames lost in faults | Verdict |
|---|---|---|---|---|
| 1 | 250 | 256 | 0 | passed |
| 2 | 215 | 462 | 126 | passed |
| 3 | 207 | 206 | 5 | passed |

The runs followed each other on an otherwise idle virtual machine of 32 cores. None met the goal. Before [a fix to the client](../decisions/websockets.md#failover), one run of three had a gap of 2,140 ms.

[promises.md](../../docs/promises.md#programs-that-were-tried) has what browsers conceal when their server is killed.

### A cell of mixed clients

`scenarios/mixed-cell.toml` has 51,000 listeners, 30% of them on lossy phone links, and 20 voice servers at three frames a packet, which adds up to 40 ms. It has three hand-offs, and kills a broker, a bridge and a voice server.
It ran on [58 machines](../../docs/drills-on-hosts.md) without trunks: 8 cores for each voice server, and 8 for every 1,700 listeners. They were the steadiest of 65 in a test of 10 s beforehand.

[The run](../../docs/results/mixed-cell.json.gz) **passed,** with 223,830,059 frames checked and no violation. The voice servers used 17 cores in all.

| | Listeners | Worst gap, ms | Latency at p99, ms | Delivered outside faults |
|---|---|---|---|---|
| Java SDK | 17,324 | 333 | 94 | all |
| WHEP | 16,848 | 189 | 121 | 99.997% |
| WebSocket | 16,828 | 179 | 116 | all |

The worst listener got 99.7%. The broker and the bridge cost no frame, and 813 were lost 3 s after the voice server's death. Settled listeners on clean links had gaps of up to 254 ms, where the goal is 200.

Two runs on untested machines **failed.** In [one](failed/mixed-cell-slow-host.json.gz), on nearly the same build, a host of 1,700 listeners stalled. They had gaps of up to 1,242 ms, 21,084 late frames, and one that counted as fenced within the clocks' error.
The other hosts' listeners had gaps of at most 361 ms and no late frame. [The other run](failed/mixed-cell.json.gz) counted two fenced frames, and [led to a fix](../decisions/fencing-a-stock-player.md) of both the server and the judge.

## Memory

Measured on 0.1.0. `bench fanout --memory` measures the live heap that each listener adds, with names of about 10 bytes. A longer name costs its extra bytes twice. The limit is 1,024 bytes besides the token, which a seat has kept since 0.3.0 and which these figures lack. One run each:

| `--listeners` | Options | Bytes |
|---|---|---|
| 4,000 | a seat alone | 524 |
| 4,000 | `--standbys`: a seat and a standby session, which is what a listener costs its cell | 972 |
| 5,000 | `--standbys --shared-sockets` | 945 |
| 6,300 | the same, just after the hash tables have doubled | 1,003 |
| 4,000 | the same with `--transport xdp`, which keeps a route for each address | 1,009 |

A frame that arrives in order crosses a broker, a bridge and a voice server [without allocating](../decisions/frame-path.md).
While 4,000 joined a server of 1,500 on two cores (`--wave 4000`), the JVM's longest pause was 6.1 ms. [sizing.md](../../docs/sizing.md#memory) has what rooms weigh.

## Joins

Three runs each on a machine of 32 cores, over loopback. A lone figure is a median.

### What a join costs

`./stagecast bench joins --server-cpus 0,1 --rates 1250,1250,1250,3000,6000 --seconds 2`, at 3560082

The server has two cores and has just started. It is the only door, and there is no standby. Each listener starts from the URL and an EdDSA token, and leaves when it has heard a frame. CPU is the whole process's.

| Offered a second | Joins before it | CPU a join (range) | First audio, p99 |
|---|---|---|---|
| 1,250 | 2,500 | 696 us (630-722) | 76 ms |
| 1,250 | 7,500 | 525 us (482-675) | 52 ms |
| 1,250 | 12,500 | 400 us (376-405) | 54 ms |
| 3,000 | 21,000 | 312 us (304-358) | 55 ms |
| 6,000, of which 5,700 join | 39,000 | 267 us (264-278) | 340 ms |

**That misses the aim of 200 us.** A join also takes four round trips, or three if the first door is in the right cell, where the aim was two. Its standby takes one more.
With three cores (`bench start`, nine starts), a new server's first listener hears 0.92 to 1.06 s after its exec, and 5,000 who then come at once all hear by 2.8 to 3.2 s. [The journal](the-cost-of-a-join.md) has the floor.

### A stampede on one machine

This and the rest of the section were measured on 0.1.0.

`./stagecast drill scenarios/stampede.toml` passed three times in three, with no violation. It has 10,000 listeners on six voice servers.

| | |
|---|---|
| All hear again, after rejoining at once | 0.92, 0.98, 1.04 s |
| The same, with the directory's leader killed | 1.06, 1.03, 0.96 s |
| The same, with half of the servers replaced | 1.94, 1.98, 2.09 s |
| Worst gap of a seated listener | 123, 82, 69 ms |
| The simulated clients' lag; their [wait for a key exchange](../../docs/drill-report.md), which the times above include | 80, 42, 24 ms; 218, 220, 244 ms |

In a run with `JAVA_TOOL_OPTIONS=-Xlog:safepoint:file=%p.log`, the longest pause of any of the nine voice servers' JVMs was 7.7 ms. That run was void, with a lag of 242 ms.

### A flood at one voice server

`./stagecast bench joins --server-cpus 0,1 --rates 1700,1700,1700,5000,20000,35000,5000,20000,35000 --seconds 4`

The server has two cores, one of which does the key exchanges and signatures, and it is the only door. Each listener starts from the URL and an EdDSA token, leaves when it has heard a frame,
and gives up after 5 s. Twelve more stay throughout. The first two rates only warm the server up, and the overloads come twice in each run. Times are for those who got in, and CPU is the whole process's.

| Offered a second | Joined a second (range) | First audio, p50 / p99 | CPU a join | Heap | Worst gap of the twelve |
|---|---|---|---|---|---|
| 1,700 | 1,701 (1,697-1,713) | 35 / 56 ms | 546 us | 17 MiB | 23 ms |
| 5,000 | 2,997 (2,593-3,326) | 1,217 / 4,670 ms | 537 us | 18 MiB | 123 ms |
| 20,000 | 3,166 (2,831-3,286) | 198 / 811 ms | 491 us | 18 MiB | 128 ms |
| 35,000 | 2,966 (2,764-3,268) | 228 / 691 ms | 556 us | 18 MiB | 130 ms |

That is about 2,000 joins a second for each busy core. **At 11 times its capacity the server completes 94% of its peak:** 94, 95 and 97% in the three runs, where the goal is 90%. The host's speed wanders, so single measurements
scatter more: the worst at 35,000 was 83% of the best at any rate in its run. The generator started at least 99.8% of the rate, and everybody who gave up had been told `OVERLOADED`.
A server in a rush bundles up to six frames, which is 120 ms between datagrams. [The journal](../decisions/a-flood-of-joins.md) has what was tried.

Checking a token takes 69 us with EdDSA, 106 us with ES256 and 51 us with RS256, on one core in a tight loop.

### At one directory

`./stagecast bench directory`

Three members, each a process with its own synced log, take 200,000 joins from the rosters of 40 voice servers, which also sign every receipt. After each round the leader must list each listener once.

| Round | Seconds | Commits a second (range) | Longest stall, ms |
|---|---|---|---|
| Into an empty directory | 1.86 | 107,000 (98,000-113,000) | 13-294 |
| All rejoin, each unseating itself at another server | 2.76 | 72,000 (65,000-84,000) | 84-210 |
| The same, with the leader killed halfway | 2.96 | 68,000 (57,000-76,000) | 341-374 |

## Many rooms

Measured on 0.1.0. `./stagecast drill scenarios/ten-thousand-rooms.toml` has 10,000 rooms and 20,000 listeners. One run passed, with the whole cluster and all clients on 32 quiet cores.

| Delivered | Worst gap | p99 latency | Slowest first frame | Cores of brokers, bridges, voice servers |
|---|---|---|---|---|
| 100% | 99 ms | 55 ms | 0.25 s | 2.5, 1.0, 5.5 |

A slower host of that size [ran out of cores](ten-thousand-rooms.md): 5,000 rooms passed there, 7,000 missed the first frame's limit, and 10,000 were void.
`two-thousand-rooms.toml` passed in one run on 30 such cores.

`bench fanout --listeners 500 --rooms 500 --warm-up 30` gives each speaker a socket of its own. These are three runs on six cores, and all held with p99 at most 31 ms.

| | CPU µs a frame |
|---|---|
| Broker | 11.3, 9.9, 9.4 |
| Bridge | 5.1, 4.5, 4.3 |
| Voice server, at 2 frames a datagram | 15.0, 12.5, 11.3 |

With over 32 rooms, a broker and a bridge each [let frames gather](../decisions/frame-path.md#a-broker-that-woke-too-often) for up to 2 ms.

## The API

Measured on 0.1.0. `./stagecast bench api --calls 300` starts seven nodes as processes on one machine, with a registry of three that syncs
to its ext4 disk, and calls it over HTTPS with the Java client. Reads go through the log too. These figures are from one
run on 26 cores that other work kept busy (load average 40), so differences of a few milliseconds are
noise. The run with 100 rooms comes first, on colder JVMs.

| Call, one at a time | 100 rooms: median, p99 | 100,000 rooms: median, p99 |
|---|---|---|
| Create a room | 11, 17 ms | 6, 14 ms |
| End a room | 9, 17 ms | 6, 11 ms |
| Read a room | 8, 13 ms | 5, 10 ms |
| List 100 rooms | 9, 18 ms | 6, 14 ms |
| Count a room's listeners (none) | 9, 22 ms | 9, 16 ms |
| Hand off a quiet floor, barrier included | 9, 16 ms | 9, 17 ms |
| The same from 64 callers over 100 of the rooms | 17, 29 ms; 3,500 a second | 34, 80 ms; 1,800 a second |

## Start-up and idling

| What | Method | Seconds |
|---|---|---|
| A cell 150 ms from its brokers starts with 100,000 rooms, from exec until its last node is ready | Eight nodes on three machines of 8 cores, while the catalog takes 230 entries a second. Three runs, before bridges passed their copy on, which saved 0.2 s on loopback | 5.3 to 5.5, against an aim of 5 |
| The same, its directory and bridges | | 3.4 to 4.3 |
| After a kill of every member, from exec until the registry takes a write | Three members on 8 cores, after 700 rooms and 4,200 hand-offs, with nothing else running. Five runs | 1.6 to 1.8 |
| The same with 700 busy rooms, and every directory starting too | `scenarios/control-restarts.toml`: 14 members, the other nodes and the clients on one machine of 32 cores. The drill fails, since 10 to 107 hand-offs waited over 5 s | 4.3, 5.1, 6.9, against an aim of 3 |

[The journal](../decisions/catalog-at-scale.md) has the details. The rest of this section was measured on 0.1.0.

| Seconds | With [start caches](../../docs/configuration.md#start-caches) | Without |
|---|---|---|
| `bench start --server-cpus 8-11`, six runs: from a voice server's exec until its first listener hears | 0.9 to 1.1 | 1.1 to 1.4 |
| The same, until 5,000 who then come at once all hear | 3.0 to 3.5 | 3.2 to 3.7 |
| `bench idle` on two cores, three runs: until the seven nodes of `stagecast up` are ready | 7.2 to 9.2, in 830 MiB | 10.6 to 14.2, in 720 MiB |
| `demo` on two cores, one run, from a release as an ordinary user: until its first listeners come | 12.6, in 930 MiB | 17.8, in 830 MiB |

A first demo has no cache. With twelve running at once, each on its own two cores, two of those took 18.2 and 20.2 s. [The journal](../decisions/start-up.md) has what else was tried.

With nobody speaking, the seven nodes of `bench idle` used 0.38, 0.41 and 0.40 of a core between them, from 10 to 20 s after they were ready. From 35 to 70 s, with more of their code compiled, one run used 0.31.
About a third is Raft and its gRPC threads. [The journal](../decisions/idling.md) has the rest.

## Two hours of churn

Measured on 0.1.0. [The soak](../../docs/drills.md#the-soak) ran for 120 minutes on three cores: 73,173 rooms, 220,416 writes and 23 kills. Each figure is the median of one quarter
of the run, on the nodes that were never killed. `cell-1-1` and `cell-2-1` hold a directory, and `core-1` and `core-2` the registry and a broker.

| Node | Live heap, MiB | Resident, MiB | Threads | Open files | Data, MiB |
|---|---|---|---|---|---|
| cell-1-1 | 30, 31, 31, 30 | 162, 163, 164, 164 | 43, 43, 43, 43 | 93, 94, 93, 92 | 0, 0, 0, 0 |
| cell-1-2 | 21, 21, 21, 21 | 118, 119, 121, 121 | 31, 31, 31, 31 | 74, 73, 74, 74 | 0, 0, 0, 0 |
| cell-2-1 | 32, 33, 33, 35 | 162, 165, 166, 166 | 43, 43, 43, 43 | 93, 92, 93, 94 | 1, 1, 1, 1 |
| core-1 | 95, 94, 94, 96 | 374, 374, 375, 375 | 42, 42, 43, 44 | 218, 214, 215, 214 | 24, 24, 25, 26 |
| core-2 | 93, 93, 93, 95 | 375, 376, 377, 377 | 55, 55, 55, 55 | 93, 90, 91, 90 | 24, 24, 25, 26 |

The registry's leader has about 13 threads more than a follower. A directory's presence events, which are [bounded](soak.md#the-directorys-slope), take longer than this to reach their bound.

Audio reached 143,660 of 143,660 native visitors, 14,348 of 14,366 over WebSocket and 5,733 of 5,747 over WHEP.
The soak's web visitors try one server once, where the browser client would go on to another. Of [the 32 who heard nothing](runs-of-0.1.0.md#the-soaks-visitors), 19 had picked a server that was killed just then, 7 were refused as overloaded, and 6 were sent elsewhere.

## A listener's cost

`./stagecast bench sdk --listeners N [--bundled]` counts only the time inside the SDK: checking, decrypting, ordering, timers and pings, for 80-byte frames. It leaves out sockets and Opus.
These are three rounds of a million frames, on a busy machine. No phone has been measured.

| Listeners | Frames a datagram | µs a frame |
|---|---|---|
| 10 | 1 | 1.15, 1.19, 0.89 |
| 2,000, which do not fit the cache | 3 | 1.40, 1.33, 1.36 |

Each frame leaves 260 to 310 bytes of garbage, the `Frame` that the application gets included. Decrypting it allocates nothing.

A drill's listener, with its link model and judge, costs 12 to 13 µs for a datagram of three frames in [trunks](../../docs/drills-on-hosts.md#trunks), 16 to 17 with a socket of its own, and 6 KB of heap.
That is the CPU time of the clients' threads in steady play, on rented virtual machines, in one run each of `trunks-agree.toml`. The two runs agree in what listeners heard: [with](../../docs/results/trunks-with.json.gz), [without](../../docs/results/trunks-without.json.gz).
A key exchange takes 135 µs. [The journal](../decisions/trunks.md) has the profile, and what was tried.

## Each role in the final

With 1.2 million listeners in one room. A figure is the median process of a sample of 24 voice servers, or of all directories and bridges; the registry's and the brokers' are totals over the run, divided evenly.
Egress counts UDP with its IPv4 headers, and so leaves out the logs' replication.

| Role | Processes | Cores each: steady; at the peak | Heap in use, MiB: least; most | Egress each, Mbit/s |
|---|---|---|---|---|
| Voice server | 240 | 0.9; 1.0 after a cell is lost, and 1.5 over a rejoin's 3 s | 74; 462 of 512 | 225; 283 after a cell is lost, and 326 at the busiest |
| Directory member | 18 | 0.25; 1.9 for the busiest in a rejoin | 130; 960 of 1,024 | 0.4; 22 for the leader in a rejoin |
| Bridge | 12 | 0.17 | 58; 164 | 4.5 |
| Broker | 6 | 0.1 | not sampled | 3 in all |
| Registry member | 5 | 0.6 | not sampled | 2 in all |

On some virtual machines the first touch of a page takes 20 µs, and a heap that grows in a stampede then holds up audio. The final ran with
`-Xms512m -XX:SoftMaxHeapSize=512m -XX:+AlwaysPreTouch` on voice servers, and `1g` on directories. Put those in `$STAGECAST_JAVA_OPTS`; a start then takes up to a second longer.

## What many rooms cost each role

Measured once, with the 10,000 rooms of `final-with-rooms.toml` and 30,000 listeners on 48 machines. Each room has two connected speakers and talks a seventh of the time, and there are 110 hand-offs a second.

| Role | Load | Give it |
|---|---|---|
| Broker | 2,000 rooms are 45,000 datagrams a second and half of its thread | 2 cores for each 2,000 rooms in each lane. A spare takes about 6 s until it has all of their speakers |
| Bridge | 2,400 rooms for three voice servers are 15% of its thread | 1 core, and more for the network with 40 servers |
| Registry | 1.3 cores at the leader | 4 cores |

That is too little for machines whose network takes their own cores. In [a run beside a final](runs-up-to-0.2.0.md#the-final), those of 4 cores with one broker were 60% busy at 38,000 datagrams a second,
and fell seconds behind at 60,000 when they also held a registry member. A broker that is behind [sheds small rooms first](../../docs/architecture.md#overload).

## The memory of a full catalog

Every role holds the whole catalog. A room weighs 450 bytes and its name, and 60 and a name for each cell that it is assigned to. A removed participant weighs 220 and twice the name.
`catalog_mib`, at the top of `cluster.toml`, is the catalog's budget: 32 MiB unless you set it, which is about 60,000 rooms, and from 8 to 4096. A write that would pass it gets 409 `limit_reached`.
A node whose heap cannot hold that much does not start, and says what it needs. Nodes read the budget when they start, so to raise it, restart every other node first and the registry last.
A cluster [for development](../../docs/configuration.md#layouts-that-keep-the-promises) that sets no budget takes what the heap of the registry's leader holds.
New rooms and assignments stop at seven eighths, which leaves the rest for removals. The floor, the end of a room and changes to the cluster are never refused for memory.

| Role | Least heap | More for each MiB of catalog | Heap for 200,000 rooms and 200,000 removals | Live heap measured: empty / full | Most resident when full |
|---|---|---|---|---|---|
| Registry | 420 MiB | 4 MiB | 1,300 MiB | 22 / 306 MiB | 1,940 MiB |
| Directory | 150 | 2.7 | 750, and its assignments | 17 / 201 | 600 |
| Voice server | 90 | 2.7 | 700 | 19 / 203 | 570 |
| Broker, bridge | 70 | 2.7 | 650 | 12 / 210 | 670 |

A WHEP player and its standby add about 20 KB to voice servers. Roles that share a process add up. The heap is a quarter of the machine's memory unless you set `-Xmx` in `$STAGECAST_JAVA_OPTS`. 
Under `up` each process may grow to 1 GiB, and the cluster took 142,000 rooms with names of 128 bytes. `catalog_bytes` and `catalog_capacity_bytes` show how full the catalog is.

"Full" is both limits with names of 128 bytes, a speaker in every room, no listeners, and the registry's events and past answers at their limits: a catalog of 198 MiB and a snapshot of 139.
It was measured once with `jcmd PID GC.class_histogram`, on nine `stagecast node` processes under ZGC and the quick compiler, with heaps of 1,200 MiB for the registry and 680 for the rest.
They came through snapshots, a backup, and restarts of a member and a bridge. So did registries of 512 MiB with their 31 MiB of catalog, on 147 MiB of live heap.

| Limit | |
|---|---|
| A catalog that is already over its budget | stays whole, and takes no new room or removal until you raise the budget or end rooms |
| A directory's assignments | get 96 MiB and what the catalog's budget leaves of its smallest member's heap, and past that newcomers are refused.  A million take 190 MiB with names of 16 bytes, and 360 with 128, and their snapshot needs up to twice that again for a moment. Give a directory of a full cell 2 GiB |

A node that does run out ends at once, and the last line of its log is `Terminating due to java.lang.OutOfMemoryError`. The next `up` repeats that line.
It also ends if the thread of a role does, or if a role cannot finish its timed work for 2 s because of a bug. The log then says `cannot go on`.

## A rehearsed deploy

Measured on 0.1.0, between two of its builds and on six cores: each build's listeners got every one of 5.05 million frames. The longest gap was 65 ms for the old SDK and 52 ms for the new.
The deploy itself took four minutes. With this build on both sides and on ten cores, it took seven and a half, and the run failed by 3 of 10.1 million frames, two of them outside the deploy. On five cores it does not get past the first drain.

## Installing under systemd

The script and the units of 0.1.0 have run under Debian 12's systemd on emulated hosts, with three listeners, through a killed node, a drain, a change of keys and a reboot.
Those hosts were too slow to make a start cache, so they used one that was made for their image. The lines for AF_XDP have not run under systemd.

## The records under torture

Two runs of `TortureTest`, measured on 0.1.0 (3 members, seed 6, 50 faults; 5 members, seed 7, 30 faults), lost **none of 106,250** acknowledged writes.
They ran on loopback, on 5 virtual cores of which other work took one. The times are the longest wait between two acknowledgements.

| Fault, 8 times each | Least, ms | Worst, ms |
|---|---|---|
| Leader killed | 188 | 283 |
| Leader paused | 451 | 659 |
| Leader cut off | 500 | 668 |
| Syncs of 20 ms to 2.5 s on a minority | 19 | 483 |
| Failing syncs on a minority | 26 | 691 |
| A minority killed and wiped | 29 | 322 |
| A minority killed and rolled back | 35 | 299 |
| A minority killed, with bits flipped in its files | 24 | 275 |
| All killed, with torn logs; includes starting the JVMs | 3,353 | 4,673 |
| Leader frozen for 5 s while the rest of its majority is rolled back; waiting is correct | about 6,000 | |

A killed process keeps its page cache, so these runs do not test that syncs reach the disk. The full disk was also tried for real, on a 4 MiB tmpfs.
