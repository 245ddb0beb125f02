# Packing and repair for WebRTC

A WHEP delivery cost 8 to 9 µs against 2.3 for the bundled SDK, because each frame had a datagram of its own. The figures are in [docs/performance.md](../docs/performance.md#browsers).

## The floor

An SRTP delivery needs the kernel's work for a datagram, about 7 µs on loopback ([the send path](send-path.md)), and a pass of AES-GCM under the player's own key, about 0.5 µs.
That is 2.5 µs a delivery at three frames a packet, or 8,000 listeners a core. Consent checks and reports, for a player and a standby, add about 2 datagrams a second to its 17,
which makes about 2.8 µs and 7,100. We measured 4.4 µs, so we are not near it. In a profile of 2,000 players on a crowded machine the kernel had 55%, and encryption 14%, of which GHASH's multiplication was 8%.
The rest is flat, and I take most of it to be cache misses in the dozen objects that each player has.

| Attempt | Result | Verdict |
|---|---|---|
| Three frames a packet | from 8.3-9.3 µs to 4.4; from 1,800 players with standbys to 4,500, with a full core | kept |
| The JDK's GCM, which has the processor's GHASH, in place of `GcmSealer` | 4,500 players: 3.13, 3.79 and 3.00 frames a packet, against 3.08 and 3.15 | no gain that shows, and [it leaves garbage](edges.md) |
| AF_XDP, through the native port's queues | 6,000 players with standbys were not seated and measured within 135 s, three times | kept, since it also halves the sender threads; its gain is not measured |
| XOR eight bytes at a time | the loop had up to 3% | kept; not measured apart |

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
