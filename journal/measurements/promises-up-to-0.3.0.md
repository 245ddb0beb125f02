# The runs behind the promises, up to 0.3.0

| | Promise | Report key | Directed tests | Measured on 0.1.0 |
|---|---|---|---|---|
| P1 | An acknowledged room, assignment or grant survives a minority of its replica group failing, also with empty or old disks, and a power cut of all. A retried request applies once | `lost_acks` | `LostDiskTest`, `TortureTest`, `BackendTest`, `AssignmentTest` | 0 |
| P2 | Each listener plays strictly rising (grant, sequence), and the bytes that were sent | `out_of_order`, `duplicates`, `wrong_room_or_bytes` | `SequencerTest`, `PhoneTest`, `SpeakerTest` | 0 |
| P3 | No frame is played more than 400 ms after capture, whatever the wall clocks say | `played_late` | `PeerClockTest`, `PhoneTest` | 0 |
| P4 | Losing one broker, bridge or voice server costs the worst listener at most 500 ms, also during a hand-off | `gap_ms`, `handoff_gap_ms` | `HandoffSilenceTest`, `LanesTest`, `FailoverTest` | 94.5 ms on near links; 466 ms with 1.2 million listeners, lossy phones among them |
| P5 | One speaker holds the floor. Once a successor is played anywhere, the fenced speaker or broker is played nowhere | `two_holders`, `fenced_frames` | `BarrierTest`, `HandoffTest`, `NoticeTest`, `BrokerReplacementTest` | 0 |
| P6 | On a healthy path, p99 latency is under 250 ms; 99.9% of frames arrive, and 99% for the worst listener | `latency_p99_ms`, `delivered` | `PhoneTest` | 32 ms in one region, 146 ms across three; 99.9999% arrive |
| P7 | An acknowledged join is listed once and hears within 1 s. A refused one holds no seat. One with no answer becomes either within 10 s | `half_joins`, `first_frame_s` | `JoinTest`, `AssignmentTest` | 0; 0.35 s |
| P8 | A dead or misbehaving cell leaves the others' promises intact | each key, by cell | `CellOperationsTest`, `MeshTest`, `LyingCellTest` | no bystander moved or missed a frame, beside [each kind of bad cell](cells-and-tunnels-on-0.1.0.md) |
| P9 | Audio to a dead server or a departed listener stops within 10 s | `stale_send_s` | `JoinTest` | 7.3 s |
| P10 | Audio, failover and resuming go on with the registry and every directory down, while most cells are up | `gap_ms_with_no_control` | `FailoverTest` | 352 ms |

## The runs behind the figures

They are of 0.2.0 unless they say otherwise. [performance.md](../../docs/performance.md#many-machines) has the large runs, the failed ones included. `tools/mutants/run` switches
off each safety mechanism in turn, and checks that a test fails.

| Run | Result |
|---|---|
| `scenarios/six-cells.toml` on one machine of 32 cores: 12,000 listeners; a broker, a bridge and a voice server killed | Passed. Worst gap 75 ms, all delivered. Two runs on 14 cores were void |
| `scenarios/mixed-cell.toml` on 58 machines: 51,000 listeners, a third each on the SDK, WHEP and WebSockets; the same faults | Passed. Worst gap 333 ms |
| `drill fuzz`: 1,000 simulated schedules | None failed. Worst gap 499 ms |
| `drill fuzz --harsh`: 500 schedules, judged on P1, P2, P3 and P5 | None failed |
| `drill fuzz scenarios/failover/*.toml --seeds 50 --bursts packets,time` | A killed, vanished, paused or deaf server costs clean links of 2 to 200 ms at most 66 ms, or 106 at three frames, and no frame. None of the 1,650 runs failed |
| `drill fuzz --failover --from 40001`: 2,000 schedules with phones, full cells and sequences of faults | Five failed: one on a gap of 676 ms, and four on the standbys' share of the audio, at up to 1.1%. None broke order, age or fencing |
| [The outside check](../../conformance/README.md) on 8 cores: seeds 101 to 103, `--operations` with 101 and 103, and `--partitions` and `--overload` with 103 | All seven passed. Worst gaps: 204, 136, 83 and 63 ms. The checker itself stalled for up to 125 ms. [Four earlier runs failed](outside-check.md): three through faults of its own client, and one undecided on shared cores |
| Measured on 9f21aca6: the outside check with seed 601, plain and with each of those three options, beside other work | All four passed, with worst gaps of 286 ms plain, 191 with `--operations`, 157 with `--partitions` and 81 with `--overload`. A first plain run was undecided: the checker itself stalled for over 500 ms |
| Measured on 0.1.0: `drill random --faults 42 --settle 8 --listeners 1500`, seeds 1 to 5, each on 7 machines with real Raft | All passed. Worst gap 362 ms. Writes were back within 3.7 to 7.2 s at worst; these schedules also stop every member at once |
| Measured on 0.1.0: `scenarios/power-cuts.toml` on 12 machines, with a real partition, real power cuts of the whole registry and of a whole directory, and two emptied disks | No acknowledgement lost, and no other violation |
| Measured on 0.1.0: `scenarios/two-regions.toml` on 14 machines, 80 ms between regions. Machines really cut off and paused | No frame lost. Gaps of 85 and 93 ms for a voice machine. Gaps of 105 and 80 ms for a broker machine, since the other lane was 80 ms longer; the first is over that scenario's own limit of 100 |

## Measurements that fell short

The bugs that are open are in [the known issues](../../docs/known-issues.md). These runs, of 0.2.0, missed a goal or passed only once.

- [The full-size final](../../docs/performance.md#the-final) has passed once. Its hand-off left a silence of 610 ms, which is over the limit that the scenario now has, and in a void run of the same build the worst listener got 97.9% of its frames.
- [A cell of 51,000 mixed clients](runs-up-to-0.2.0.md#a-cell-of-mixed-clients) has passed once. It failed when one host of its simulated listeners stalled.
- [Real servers near capacity](../../docs/performance.md#faults-near-capacity) keep the 500 ms, but miss the goals of 100 and 160 ms: up to 123 ms at one frame a datagram, and 184 at three.
- Among [8,000 WebSocket listeners](../../docs/performance.md#websockets) a lost server costs 206 to 462 ms, against a goal of 200.
- A node that fills its only core can stand still for about 100 ms while code is compiled, though [seldom](../decisions/a-survivor-stands-still.md#options).
- A far cell with 100,000 rooms [starts in up to 5.5 s](../../docs/performance.md#start-up-and-idling), against 5.
- 10,000 rooms have passed [once, on one machine](../../docs/performance.md#many-rooms).
- In the simulation, a network that carries half of the need behind a [shallow queue](../decisions/a-full-network.md#shallow-queues-are-still-missed) gives gaps of 519 to 724 ms behind 250 ms (9 runs), and of 1.3 to 2.7 s behind 100 ms (15 runs).

## Programs that were tried

Each failover is a `kill -9` of the listener's server. All ran on Linux, and those that are not in the tests ran once, over TLS.
The rows for Firefox, WebKitGTK and GStreamer were measured on 0.1.0. Firefox has since played [packed audio](../decisions/webrtc-packing.md#real-browsers) through a drain and a kill.

| Program | Tried | Through a failover |
|---|---|---|
| Chromium 156 | WHEP, WHIP, both WebSockets and a hand-off, in every run of `./stagecast test browser` | A stock player stays connected, and conceals 0 to 42 ms. On WebSocket the client waits about 70 ms for a frame, 85 if the server is paused, and 305 if only its own path fails |
| Firefox ESR 153 | WHEP as a stock player, and the browser client's listener on both transports | The stock player loses and conceals nothing, but gives the connection up 29 s later. The client has a new server within 5 s and a new standby within 10 s, and stays `connected` |
| WebKitGTK 2.50 | The browser client's listener, which falls back to WebSocket since Debian's build has no WebRTC | It reconnects |
| GStreamer 1.22 (`webrtcbin`) | WHIP and WHEP | It loses no frame and stays connected, but pauses for 259 ms with its default jitter buffer of 200 ms |
| ffmpeg 9 | WHIP and RTP, in every run of the browser tests | A second encoder, and an RTP twin |
| OBS | Only an offer in its shape, in a unit test. Debian builds OBS without WHIP | |
| Safari, phones, real NATs, IPv6 | Not tried | |
