# The independent check of 0.4.0

A model that wrote none of the relay listed the promises, recorded what clients sent and got while real processes failed, and judged the record.
It worked from the manual and the clients' interfaces. Its scripts are not in the project. They grew from an earlier checker of 0.3.0, whose rules were kept.

It found four faults, and a blemish in a recording's index. A WHEP player fell silent after two drains, a recorded stage grew too long, and a WebSocket listener lost frames in a drain; all three are fixed. A WHEP player can get a frame twice under different timestamps, which is fixed in part.
Listeners on the Java SDK, the C library and WebSocket broke no promise of order, age, fencing or gaps in any seeded run whose record was read. One run failed with a violation that nobody read, and that is still unexplained.
[The last three seeds](#the-last-runs) all passed on 0f317558. They had no stage, joined servers or restored apps, for which the last record that was read is of 7f5a54e1.

## The promises, and how each was judged

The first ten rows include all that the brief asks to be checkable from outside.

| Promise | The rule |
|---|---|
| P1, acknowledged writes survive and apply once | The registry's events, read at the end, are the history. Every answer must have a place in it, no earlier than any answer that was given before the call. A repeated key gets the first answer. A look-up shows the acknowledged generation or a later one |
| P2, order and bytes | Grant and sequence rise strictly, as does the speaker's own count inside the payload. Every byte is checked |
| P3, age | The payload holds its true capture time, and all processes share one clock. The limit is 400 ms |
| P4, gaps | At most 500 ms, also across a hand-off. A fault that is outside P4 names its exempt listeners before it starts, and they must hear within 5 s of its end |
| P5, one speaker | Only the holder's frames are played. None is played anywhere after a successor's first, or after the API's answer. A broker's epoch never falls |
| P6, a healthy path | Before the faults, p99 is under 250 ms, and 99.9% of frames arrive, 99% for each listener |
| P7, whole joins | An acknowledged join hears within 1 s, and is listed once, counted and present. Nobody hears unacknowledged, or is listed 10 s after leaving |
| P8, isolation | While a cell is paused or cut off, the other is held to every rule |
| P9, stale audio | A host whose listeners were killed gets no stream 10 s later |
| P10, no control plane | A voice server is killed while the registry and all directories are paused |
| P11, [recording](../../docs/recording.md) | Each frame that any listener heard is in the file, unless both recorders were down. Then the file must admit it. Order, bytes, silences, length, the index's speakers and the event are checked |
| [A stage](../../docs/stage.md) | Each voice is a tone whose pitch tells the time, and the mix is decoded. A voice that is on is heard, with no gap over 500 ms, nothing twice and nothing late. One that is off is not heard after the answer |
| [The fleet](../../docs/fleet.md) | Joined servers take listeners and fail over. SIGTERM ends a server with status 143 within 25 s, also with the registry paused. No drain or SIGTERM costs a frame |
| [Resumption](../../docs/sdk.md#going-on-after-a-restart) | An app that is killed and restored plays nothing twice, and is held to P7 |
| [The API](../../docs/api.md) | Answers come in 3 or 5 s. One of two conditional grants wins. Followers and a webhook that fails one post in ten get the same events. Removals and ends cut audio within 1 s. No session ends without a reason |

## Method

Each process has its own network namespace, and all share six cores. There are two cells of three voice servers, three directory members and two bridges, a registry of three, and four brokers.
About 45 listeners stay: Java, C, the browser client on WebSocket, and four stock WHEP players, the last two kinds in Chromium. Others come and go. Tokens expire after 65 s.
One room has one speaker. In another, three speakers talk on whether or not they have the floor, which moves every 2.5 s, a quarter of the time by a cue.

The seeds were chosen beforehand. They fix the order of the faults and guide their targets and lengths, but not the backend's calls. A voice server is chosen among those that have listeners.

| Seed | It adds | Faults |
|---|---|---|
| 90101 | A stage, and two recorders | The live mixer's broker killed and paused; a broker paused inside hand-offs; a bridge, the registry's leader and a cell paused; a voice server killed; the recorders killed in turn, and one while the store is down; listeners vanish |
| 90102 | Racing grants, removals, rooms that end and return, and two recorders | A broker, a bridge, the registry's leader, the whole registry and both recorders killed; a member back with an old disk, and one with none; no control plane; a speaker paused; a voice server paused inside hand-offs |
| 90103 | Two joined servers, and apps that restart | Drains of a cell and of its fixed servers; joined servers killed and sent SIGTERM; a voice server paused, cut off and sent SIGTERM; a host lost; a cell cut off; listeners paused |

A run is *void* if its cores were over 90% busy during a fault, or a steady client's process stood still for 150 ms. After the first round a step of the wall clock was added to that.
After each round, 25 violations were planted in the records, one at a time. The judge noticed all of them every time.

## Every run

| Round | Build | Seed | Frames | Verdict | Violations |
|---|---|---|---|---|---|
| Trials | 4e82f001 | 1, three times | | Two void, one failed | WHEP repeats, slow answers, a stage's voice unheard for 522 ms, and two draft rules about recordings that were wrong |
| 1, all features in each seed | 22ef4267 | 90101 | 363,878 | Failed | WHEP repeats. The WHEP silence too, which an exemption hid until it was removed |
| | | 90102 | 468,442 | Void | The stage's file. A join took 14 s, since the rig had paused the directories for 13 |
| | | 90103 | 382,365 | Failed | The WHEP silence and repeats, and a turn with no name. The machine's wall clock stepped by 15.8 s, and every open recording got that much silence |
| 2, the same | d4cc33d4 | 90101 | 399,387 | Void | WHEP repeats, the stage's file, four slow answers, and four WHEP frames at up to 471 ms while the browser stood still for 390 |
| | | 90102 | 425,949 | Void | WHEP repeats, and the stage's file |
| | | 90103 | 357,059 | Void | The WHEP silence and repeats, the stage's file, a turn with no name, and a room unwatched for the 1.5 s that its creation took |
| 3, as above | 2fe5ce6d | 90101 | 264,627 | Failed | WHEP repeats, and the stage's file |
| | | 90102 | 265,712 | Passed | |
| | | 90103 | 315,877 | Failed | The WHEP silence and repeats |
| 4, for 210 s from over 100 kinds of fault, with loss, flapping and partitions | 2057eae9 | 90101 | 458,058 | Failed | WHEP repeats, and the stage's file |
| | | 90102 | 493,806 | Failed | One WHEP frame under two timestamps |
| | | 90103 | 575,368 | Void | By mistake a build and the next run shared its cores. WHEP repeats, slow answers, and first frames after up to 1.5 s |
| The WHEP fixes alone | 2057eae9 and later | 90103 | 203,323 | Failed | It began on those shared cores, with one slow answer. No silence, and its repeats had equal timestamps |
| 5, with the fixes | 47ddeae3 and the WHEP fixes | 90101 | 260,785 | Passed | |
| | | 90102 | 273,715 | Failed | A file was not called whole, for 9 unwatched ms. Both recorders were killed 0.3 s after its room ended, which the rule had missed |
| | | 90103 | 283,049 | Passed | |
| 6 | 7f5a54e1 | 90101 | 255,532 | Passed | |
| | | 90102 | 256,206 | Passed | |
| | | 90103 | 319,184 | Passed | |
| Seven cuts of a voice server, after one more WHEP fix | f8b680f9 | 90103 | 162,016 | Passed | |

Round 6 had 29 faults, 434 acknowledged writes, 153 changes of speaker, 64 restored apps and 24 recordings. These are its worst waits outside the exempt faults, in ms:

| | Java | C | WebSocket | WHEP | A stage |
|---|---|---|---|---|---|
| Within a turn | 93 | 72 | 82 | 90 | |
| Across a hand-off | 178 | 180 | 167 | 164 | 195, either way |

The oldest frame was 378 ms old, and p99 before the faults was at most 45 ms. The stage's file drifted by 32 ms. The slowest exit on SIGTERM took 20.7 s.

## What it found

| Fault | Seen | Now |
|---|---|---|
| A WHEP player whose two servers were drained a moment apart fell silent for good after 2 s | In 5 of 8 such drains | [Fixed](../bugs/browsers/two-drains-silence-a-player.md), and not seen since |
| A recorded stage grew by about 22 ms at each change of its grant, with no fault | Up to 1.8 s in 170 s | [Fixed](../bugs/storage/recordings-that-lost-frames.md#a-stages-file-grew-with-each-change-of-cast) |
| A WHEP player's standby sent up to 21 frames again, where the manual allowed one | In most runs, also with no fault | The manual now allows 400 ms of frames with the same timestamps |
| Some of those came under other timestamps, so a jitter buffer may play them twice | Just after a handshake; as a speaker began; and twice, for one frame, as a server's 4 s cut healed | The first and the last are [fixed](../bugs/browsers/two-stamps-for-one-frame.md). A speaker who begins at a takeover or during a cut is a [known issue](../../docs/known-issues.md#browsers) |
| A recording's index had a turn with an empty name | For 20 ms after both recorders restarted, and once for 540 ms on starved cores | A cause of the first [has since been fixed](../bugs/storage/recordings-that-lost-frames.md#a-turn-with-no-speaker). The second was not seen again |

Three rules were eased once the seeded runs had begun:

- From round 5 the rule for WHEP follows the new manual. A repeat passes if it is within 400 ms and has the same timestamp, or comes in a speaker's first second. Repeats must stay under 1% of frames.
- From round 2 a turn may have an empty name if both recorders were down.
- From round 6 a file may have unwatched time if both recorders were killed within 2 s of its stop.

## The last runs

The scripts, and the records of the runs on 9bc6d844, were lost in a restart. Another model that wrote none of the relay built the check again from the checker of 0.3.0, on eleven cores.
It has the same four kinds of listener, about 70 who stay, and four recorded rooms. Its rules are those above as they were last eased, without the stage, joined servers and resumption.
A file may have unwatched time from 2 s before both recorders are killed until 3 s after they are ready again. No rule changed once the seeded runs had begun. The judge caught all of 39 planted violations, in each of three records.

Seeds 91101 and 91102 have 20 faults each: all of 90102's kinds, two drains of a cell, and some others. Seed 91103 has 18, of which five drain a cell.

| Build | Seed | Frames | Verdict | Violations |
|---|---|---|---|---|
| 9bc6d844, on a loaded machine | 90101 | | Passed | |
| | 90102 | | Failed | One that nobody read |
| | 90103 | | Failed | A WebSocket listener lost one frame in a cell's drain |
| f603c34a | 1, a trial | 182,648 | Failed | A draft rule forbade overlapping turns in an index, though a pause of under a second is part of a turn |
| | 91101, 91102 | | Not judged | The rig broke off, since it asked the registry for a target after pausing it |
| | 91103 | 915,164 | Failed | A WebSocket listener lost one frame in a cell's drain |
| | 91101 | 820,884 | Passed | |
| | 91102 | 758,621 | Passed | |
| | 2, with 29 faults of 90102's kinds | 1,239,964 | Void | None. The cores were up to 93% busy |
| | 3, drains with four frames in a datagram | 429,618 | Failed | A WebSocket listener lost three frames when its server got SIGTERM |
| 0f317558 | 91101 | 787,562 | Passed | |
| | 91102 | 760,888 | Passed | |
| | 91103 | 871,753 | Passed | |
| | 3, as above | 399,512 | Passed | |

The three seeds on 0f317558 had 58 faults, 2,137 acknowledged writes, 594 changes of speaker and 111 recordings. Outside the exempt faults the worst wait was 73 ms, or 101 ms across a hand-off. The oldest frame was 379 ms old.

- **The lost frames.** The browser client closed its old socket at the new server's first status, while frames were still on their way. That is [fixed](../bugs/browsers/frames-lost-in-a-move.md). It showed in only 2 of 18 drains and SIGTERMs, so the 18 clean ones since say less than the fix's own tests.
- **The unread violation** did not come again. One guess is the recordings around the death of both recorders, the only place where those faults showed more than the manual admitted.
  On f603c34a a turn had no name for up to 700 ms; on 0f317558 every turn had one. And `missing_frames` was 2 where 173 heard frames were lacking, because the floor had changed unseen. That file gave the time as unwatched, and the manual now says that more may then be missing.

## What it did not check

- Scale, overload and stampedes. The load was about 2,200 deliveries a second, which is what six cores could carry beside 25 JVMs.
- Three or more cells, a cell that lies, distance, jitter, wrong clocks, and tunnels.
- Power cuts and full disks, since the data was in memory. An S3 store, backups, restores, upgrades, and changes of keys or members.
- Audio to a dead server, which is the other half of P9.
- WHIP, RTP, browsers and C as speakers, the browser client on WebRTC, Android, and a stage's monitors, gains and mutes.
- Sound as it is heard. Frames were recorded before any decoder or jitter buffer, and a WHEP player's as they arrived from either server.
- The optimising compiler, which was off to save CPU.
