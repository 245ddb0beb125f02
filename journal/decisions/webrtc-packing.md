# Packing and repair for WebRTC

A WHEP delivery cost 8 to 9 µs against 2.3 for the bundled SDK, because each frame had a datagram of its own. The figures are in [docs/performance.md](../measurements/runs-up-to-0.2.0.md#browsers).

## The floor

An SRTP delivery needs the kernel's work for a datagram, about 7 µs on loopback ([the send path](send-path.md)), and a pass of AES-GCM under the player's own key, about 0.5 µs.
That is 2.5 µs a delivery at three frames a packet, or 8,000 listeners a core. Consent checks and reports, for a player and a standby, add about 2 datagrams a second to its 17,
which makes about 2.8 µs and 7,100. The first attempts stopped at 4.4 µs. [The second look](#a-full-core-that-was-not-full) reached 3.0.

| Attempt | Result | Verdict |
|---|---|---|
| Three frames a packet | from 8.3-9.3 µs to 4.4; from 1,800 players with standbys to 4,500, with a full core | kept |
| The JDK's GCM, which has the processor's GHASH, in place of `GcmSealer` | 4,500 players: 3.13, 3.79 and 3.00 frames a packet, against 3.08 and 3.15 | no gain that shows, and [it leaves garbage](edges.md) |
| AF_XDP, through the native port's queues | 6,000 players with standbys were not seated and measured within 135 s, three times | kept, since it also halves the sender threads; its gain is not measured |
| XOR eight bytes at a time | the loop had up to 3% | kept; not measured apart |

## A full core that was not full

At 4,500 players every run cost 4.4 µs, whatever was changed. That is exactly one core divided by the deliveries, which should have told me sooner: something used whatever time was left.
It was the collector. A player and its standby weighed 40 KB, half of it Bouncy Castle's GCM tables for a DTLS session that seals two or three records.
That filled the benchmark's soft limit of 256 MiB, and ZGC then never rests. I inferred this from the heap and from the cure, and took no profile at 4,500.

| Change | What it gains by itself |
|---|---|
| DTLS without the tables | The live heap at 2,500 players fell from 116 to 65 MB. At 4,500 the process went from the whole core to 0.68-0.74 of it. At 2,500, below the limit, it changes nothing: 3.68 and 3.59 µs |
| One BoringSSL cipher for each thread, keyed for each packet, in place of `GcmSealer` | About 1.2 µs a packet, or 0.4 a delivery; see below |
| Tending a connection only when something is due, and one HMAC for each thread | They had about 3% of the process's time in a profile. Not measured apart |
| The WebRTC socket out of the epoll set | Not measured apart: the one run was on a machine with a load of 88 |

The last three together took a delivery from 4.7 to 3.7 µs at 2,500 players, in one run each on that crowded machine. On an idle one, beside the old build, they made 4,500 hold in three runs of three, with the core still full.
The old build packed 3.33 frames in one of those rounds, and did not finish the other two in 125 s.

Sealing 242 bytes under 4,500 keys in turn, with the cache emptied before each pass, in six rounds:

| Cipher | µs a packet | Garbage, bytes |
|---|---|---|
| `GcmSealer`, one for each player | 2.7 to 3.3 | 0 |
| The JDK's, one for each player | 1.6 to 2.7 | 1,160 |
| The JDK's, shared | 2.0 to 3.2 | 1,608 |
| **BoringSSL's through Conscrypt, shared** | 1.6 to 2.1 | 152 |
| The same with direct buffers, in a second series in which the row above took 1.9 to 2.4 | 2.7 to 3.4 | 152 |

So the floor's 0.5 µs for encryption was a figure for a warm cache and one frame. The JDK's shared cipher is the fallback where BoringSSL cannot load.

The AF_XDP benchmark had never hung. Joins are spaced by the server's spare time, so seating 5,400 takes over 90 s, and my own limit of 135 s still cut off two runs of six.

## Where packets end

Counting frames from wherever a server began would have an owner and its standby cut differently, and a player would get overlapping packets at a takeover. So a packet ends at a frame whose sequence,
plus the cohort's phase, divides by the packing. A mark carries the owner's packing, and the standby cuts what it catches up on by that. Cohorts hold 128 players and get their phases in turn, which spreads the load over the frames.

My first version joined DTX frames to speech, which is valid Opus. With a Chromium speaker that used DTX, Chromium concealed 665 ms in 15 s around a hand-off at three frames a packet, against 77 at one.
A player knows a pause by a packet of two bytes or fewer, so those frames are now kept apart.

## Reports under one key

Halving SRTCP's index range is safe, but after one false alarm the player's replay window would shut the owner out for good. Using the last RTP index allows no report in a silence.
So the owner has the even indexes and the standby the odd, and both count two a second.

## Repair

Browsers do not offer NACK for audio. Chromium offers redundant audio, which costs bytes and no datagram. Any other player can be sent a packet twice, since SRTP drops the copy.
Both start only when a player reports loss, so the first seconds of it are not repaired. A player counts the jump at a takeover as loss, so a report that spans one is ignored.

## The roll call

A standby used to start when the owner's heartbeat stopped. It now starts on the cell's roll call, so a cut between the two servers is no alarm, and a silent room costs no messages.
Marks still go from owner to standby after each packet: the roll call does not say where a stream stands.

## Real browsers

Synthesized speech from ffmpeg, and from Chromium with DTX, to stock players on a real cluster, all on three cores of a shared machine. One run.

| Chromium 156: concealed ms, and its buffer | 1 frame a packet | 3 frames |
|---|---|---|
| 10 s of speech | 9; 33 ms | 0; 65 ms |
| A hand-off to the speaker with DTX, 15 s | 62; 48 ms | 62; 72 ms |
| The hand-off back, 11 s | 74; 44 ms | 85; 71 ms |
| 10% loss, repaired, 15 s, in which about 1,500 ms were dropped | 90; 55 ms | 38; 108 ms |
| A drain to a standby that packs 3; a kill | 0; 52 ms | 0; 125 ms |

Its loudness followed the right speech with a correlation of 0.91 to 0.99 throughout, and the other with under 0.5. The last row came just after the loss, which had deepened both buffers, so it flatters the change of packing.

| Firefox ESR 153, in a run of its own | 1 frame a packet | 3 frames |
|---|---|---|
| 6 s of speech | 0; 61 ms | 0; 66 ms |
| A hand-off to the speaker with DTX, 15 s | 120; 50 ms | 107; 75 ms |
| The hand-off back, 11 s | 63; 48 ms | 70; 63 ms |
| 10% loss, repaired by copies, 12 s, in which about 1,200 ms were dropped | 159; 54 ms | 123; 102 ms |
| A drain to a standby that packs 3; a kill | 0; 50 ms | 0; 130 ms |

Its correlation was 0.89 to 0.98. It played on after both takeovers, and reported `disconnected`, [as it did before](webrtc-failover.md#measured).
