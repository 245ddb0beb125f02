# One full cell with a fifth of its listeners in browsers

**It failed.** The cell collapsed at about 170,000 listeners, before any fault, and never recovered.

## The rehearsal

`hosts-rehearsal-with-browsers.toml` on nine machines of 2 cores failed too, with no violation. The rejoin took 7.5 s, and WebSocket listeners got 99.85% of their frames.
Its voice servers had a core each, which was full, and they were cold: the warm-up gives way to other processes, and had made 200 of its 48,000 joins during the show.

## The cell

`one-cell-with-browsers.toml` ran once on 6e0d99601, on 44 machines of 8 cores. [The run](failed/one-cell-with-browsers.json.gz) had 160,000 apps, 36,000 browsers on WebRTC and 4,000 on WebSocket.
The voice hosts lost 26% of their time to the hypervisor while the room filled, and 16% later. `final-one-cell.toml`, just before it in the same series, was void, with 31,000 absences and a gap of 4.6 s.

| Of the voice hosts' 160 cores, with no fault | Apps only | With browsers |
|---|---|---|
| Voice servers | 34 | 76 |
| Of that, computing for sockets, TLS and handshakes | | 20 |
| Of that, collectors | 0.5 | 5.9 |
| Stolen | 33 | 25 |
| Idle | 68 | 20 |

| | Apps | WebSocket | WebRTC |
|---|---|---|---|
| Delivered | 96.8% | 87.3% | 81.6% |
| Latency at p99, ms | 305 | 341 | 561 |
| Worst gap, s | 24 | 40 | 49 |

After the rejoin 67,000 had a seat 9 s later, and 64,000 never heard. The simulated clients fell up to 1.5 s behind, which would have voided a run that passed.

## Why

The counters show a loop, though not which step began it. Servers were taken for absent 58,000 times, cohorts were taken over 45,000 times, and standbys adopted players 80,000 times.
A WebRTC connection has only the two servers of its answer, so a browser that is adopted, or loses its standby, connects again. So does one whose server does not answer in time. There were 193,000 DTLS handshakes, where the show needed 72,000 at most.
Each costs 2.4 ms or more, on machines that were already short of time, and that brings more absences. An app in the same place makes one cheap request.

Nothing holds these moves back. The client spreads them over 3 s whatever the cell's load, and a server asks for them whatever its own. The next step is to make a move wait while audio still plays and the cell is busy, which was not built.
The simulated cell below shows the loop too: its 400 browsers shook hands 1,500 and 2,000 times in 45 s.

## Violations

The witnesses of the first three kinds were all WebRTC listeners. [A small simulated cell](one-cell-with-browsers-overloaded.toml), overloaded and with 36 faults, gave the first two kinds again.

| Count | Whose | Evidence |
|---|---|---|
| 20,635 out of order | The drill's model, now fixed | In a move it found its place by bytes alone, so it played frames that the former server had shed after later ones. The client goes by position. With that the simulation has none, where a costlier variant had 12 |
| 5,674 twice | Some the model's, and **some the client's** | Two simulated runs still had 11 and 1. In both that were traced, the former connection fell silent or was lost before the new one had come level, and the new server was 100 to 230 ms behind. The client then changes over at once, and plays up to three frames again. That was read in its code, and not tried in Chromium. It cannot compare positions until a status brings `rtpOffset`, so the cure is to send that with the first packet |
| 53,261 late, 122 fenced | Probably the network's. **Not shown** | For WebRTC the judge goes by when a packet reached the listener's host. The witnesses were 0 to 41 ms over, and trunks took up to 673 ms. The overloaded simulation, which has no trunks, has none |
| 370 joins unanswered for 10 s | Not traced | |

## A bug

Servers logged `SRTP index … is not above …`. A cohort's packet that begins a take waits for the next turn, and the padding of a takeover, which has a higher index, could pass it. SRTP then refused to seal the packet, so no nonce was used twice, but the rest of the cohort lost it too.
Padding now waits behind such a packet. That cause was found by reading the code, and no test reproduces it.

## The second run

It ran on 74e8b274, after [the loop was ended](../decisions/a-stall-costs-no-connection.md), on 51 machines of 8 cores. The voice hosts lost 22% of their time. [The run](failed/one-cell-with-browsers-2.json.gz) is void, since its clients fell 337 ms behind, and would have failed.

| | First run | Second |
|---|---|---|
| Seated before the faults | collapsed at 170,000 | 200,000 |
| Out of order, twice, late, fenced | 20,635, 5,674, 53,261, 122 | none |
| Delivered on WebRTC, and its p99 | 81.6%, 561 ms | 98.9%, 198 ms |
| DTLS handshakes, and players adopted | 192,548, 79,675 | 50,544, 9,884 |
| Voice servers' cores with no fault | 76 | 51 |
| Of that, computing for sockets, TLS and handshakes | 20 | 6.5 |
| Of that, collectors | 5.9 | 0.7 |

Two things were left.

- **The rejoin collapsed, for apps too:** 119,256 had not heard after 13 s. [Browsers' TLS starved the joins](../decisions/hellos-behind-joins.md).
- **A few gaps lasted 4 to 11 s after a fault, and one 37 s with none.** The slowest 1% of the 4,575 gaps after the machine's loss began at 0.8 s. Their lengths fit WebRTC listeners whose socket lived while their packets were refused or missing. The client notices that by its statuses' count of packets, and the drill's model did not, which it now does. Why the packets failed was not traced. One lead is a standby that leaps after a failed hand-back, of which there were 4,849, and dies before its owner has heard of that.

## The third run

Does holding TLS hellos back end the rejoin's collapse? The simulation has no TLS, so only the cell can say.

**It gave no answer.** The run was started with too little of the clusters' budget left, and had to be ended just before its hosts had sent their records. It cost 34 core-hours.
