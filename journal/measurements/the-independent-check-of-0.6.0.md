# The independent check of 0.6.0

This check was model-run, by a tester who wrote none of the product. It listed what the brief and the manual promise, recorded what clients sent and got while nodes failed and slowed down, and judged each record by those promises. Its checker is not part of the project.

**It found six bugs. Three are mended, and three were open at the last commit that it ran.** Finds 3 and 5 were last shown on feff18ea7, and find 6 on 70faa6c31. Order, bytes and fencing held in every run. **It proves little about times,** because other work kept its cores about 90 to 99% busy.

## Method

The product's unchanged programs ran as separate processes, with a network namespace for each machine, on six cores. Only the optimising compiler was off, and data was on a memory disk. The layouts were those of `init` on three and seven hosts, one with joined servers and few seats, and two cells with a machine for each node.

A show lasts about four minutes. It has about a thousand joins on the Java SDK, and a backend that hands off, cues, races, removes, records, sets a stage and posts messages. Each packet carries its true capture time, and each voice is a tone that can be found again in a mix. This is a load of many changes, not of many listeners.

Nodes, machines and cells were killed, paused, cut off one way or both, drained, and restarted on empty or old disks. They were slowed by frequent stops, by links that carried 30 to 90% of their traffic, and by delays of 60 to 900 ms.

187 violations were planted in records, at least one for each rule, and all were caught. Three needed a second try: two plants were wrong, and one needed another record. Some rules were narrowed after that, and the plants were not run again.

## What was checked

| | Promises |
|---|---|
| For the Java SDK on UDP | P2, P3, P5 and P7. P12: bytes, order, at most once, losses and their reports, fences, retained values. Tracks, frame by frame. Reactions: none counts twice, totals never fall, few are lost. Hands: order, place and lowering. The API's answers, retries, events, webhooks, lists and presence |
| In part | P1, with no power cut or restore. P4, P6 and the API's times, on busy cores. P8, with no lying cell. P9, once, for listeners that vanish. P10. P11, with no full disk, and a stage's file only to about 100 ms. Caps, in one cell. The count of listeners |
| Not at all | Browsers, WHIP, WHEP, RTP, tunnels, the players, Android, C and the chosen delay. `hand-events`. Shared tickets. Upgrades and level 1. Restores, wrong clocks, keys, and every figure of size |

## Runs

| Commit | Shows | Faults | Worst gap under one fault, outside hand-offs | Oldest frame | Showed |
|---|---|---|---|---|---|
| b21516df7 | 4 | 48 | 260 ms | 374 ms | Find 2 |
| 4159cab1f | 3 | 35 | 373 ms | 380 ms | Finds 1, 2 and 4 |
| 31a1857a9 | 1 | 10 | 198 ms | 375 ms | Find 5 |
| 4cca3e09f | 3 | 30 | 396 ms | 379 ms | Finds 5 and 6 |
| 70faa6c31 | 2 | 8 | **14.6 s** | **431 ms** | Find 5. Starved: the clients themselves stalled for up to 1.8 s |
| feff18ea7 | 2 | 17 | 190 ms | 374 ms | Find 3, with one paused machine. Two retained values took 0.5 s |

The first thirteen shows had 7.2 million frames, 640,000 more as tracks, 455,000 messages handed over, 9,500 acknowledged writes, 86,000 reactions and 429 files. None had a frame or message out of order, twice, changed or past its fence, a lost write, or a reaction that counted twice.

No show was free of violations. Nearly all had calls or hand-offs that took longer than the manual says, and the worst also had refused joins, 503s, lost frames and messages that were reported as missed. Those were put down to the busy cores, which no quiet run has confirmed.

## Finds

Each was seen at least twice on real processes, and passed with its trigger left out.

| | Bug | Cause | State |
|---|---|---|---|
| 1 | A speaker pauses its captions, and both brokers are replaced. A newcomer is then told that it missed all 20 earlier ones, and the next are held for 5 s | New brokers did not know the quiet sender, so the listener waited for number 1 | Mended for the SDK, and the script passes. Not tried with a browser caster |
| 2 | A message that is acknowledged just before the room ends is missing from the recording: in 23 of 24 rooms with the registry 100 ms away, and none of 12 with it near | The stop was dated by the cluster's clock, which lags by the pings' delay, and the message by the true time | Mended in a5cd99f08. The script passes on feff18ea7 |
| 3 | Messages that were sent **after the answer to a stop** are in the file, if one recorder stands still for 1.5 s: in 11 of 12 files | Since the fix of 2, each recorder cuts when it hears of the stop, and the file is the union of both | **Open** |
| 4 | A broker that has restarted and has no lease yet throws, which raises `Bug`, if a listener wants the count | It wrote a negative time of its lease | Mended in 1440721d7. The script passes on feff18ea7 |
| 5 | If a stop is held up, all messages of that stretch get one `at_ms`, though the audio runs on | Since the fix of 2 they are kept, but clamped to `stopped_at_ms` | **Open** |
| 6 | A stage is cued over to one of its voices, and is set again just after the cue's time, while the floor is still pending. In about one trial of six, that voice's next **messages are `ACCEPTED` and reach nobody**, unreported: 5 to 47 of them. The file has its lone turn 12 to 64 s late, and can be called whole. No fault is needed | The voices get their old stays back, though another holder has aired in between. So the speaker's grant falls, and it numbers its messages from 1 again. This was read from the record, and not traced in the registry | **Open** |

Finds 3 and 5 were [mended afterwards](../bugs/storage/messages-after-the-stop.md).

## Leads

- Five frames were played 409 to 431 ms old, in the two starved shows. The fault model allows that if a thread is paused after its last check. For two of them the client's watchdog saw no stall.
- Joins were told `UNAVAILABLE` when a directory's leader died, in two of three shows that drew it. The manual says that none is refused.
- A directory whose three members were all killed was not ready after 40 s, in two of three trials.
- A stage's file lacked two frames, and said so, after one bridge was paused in a hand-off. Another lacked one after a bridge was killed as a voice was added.
- A host whose incoming link was full behind a queue of 2 s cost a mix 790 ms, and some files a few frames.
- The capture times of a mix step back by up to 20 ms at some takeovers, where sound may be repeated.
- A `fast` room's file has overlapping holders one after the other, and so ran up to 243 ms behind until the next pause.
- Most files of find 6's trials were not whole, with no fault. Their speakers had just started on starved cores, and the cause was not looked into.
- In one show with no fault yet, a cue's successor was late, its speakers were not told in time, and a removal took 12 s. The cores were 92% busy.
- `cue_at_ms` was up to 99 ms earlier than asked, by the lag of find 2.
- One of 48 listeners got no last message from a far registry before its room ended, and none of 155 from a near one. feff18ea7 [addresses that](../bugs/api/last-message-lost-at-the-end.md).

## What was wrong with the checker

Each of these first looked like a find, and its rule was narrowed:

- Opus makes a tone of 3,200 Hz beside several voices, which passed for a voice that had been taken off.
- A stage's new grant passed for a successor, though a stage is one speaker.
- A token that was minted a minute after a removal admits its holder again, as the manual says.
- The very end of a holder's words is cut in a hand-off, which passed for frames that a drain had lost.
- Two clearings of one topic have the same bytes, and were taken for each other.
