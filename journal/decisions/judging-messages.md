# Judging messages, reactions and hands

## The problem

A frame's stamp says how many were owed before it, so a listener can judge itself. A message's cannot. A lost first or last message, a sender who is never heard, and a refusal show only beside the sender's own record, which is on another host. And 200,000 listeners get 118 million messages in one run.

## Options

Only the third was built.

| Option | Why not |
|---|---|
| A record for each listener | 400,000 stays to send and merge, where a record's size is meant not to grow with the audience |
| A count of receivers for each message | Small, but it names no listener, and cannot tell a reported loss from a silent one |
| **One record for all listeners who fared alike** | Chosen |

A listener checks bytes, order and copies as they come, and keeps each sender's serials as runs. When it ends, its times are rounded to 250 ms in the relay's favour, and equal stays are counted as one, with a witness. The judge holds each kind of stay against the senders' logs. Refused messages take a serial too, so one that is delivered shows.

The backend has one call open at a time, since only then is its order known without trusting the relay's numbers. Reactions are summed by tenths of a second. Hands are few, and each has its own history.

Scenarios without these keys draw no new number: 20 seeds of `drill fuzz` gave the same summary before and after.

## What the fuzzer found

| Find | Cause |
|---|---|
| A new speaker's first message was lost without a report, in 5 of 300 seeds | It was overtaken on the uplink, and the manifest began at the lowest number seen |
| Seven listeners missed two messages on a machine with 16% loss | The server took its loss for a full network and refused repairs. Listeners now ask the standby |
| One hand was listed twice | Two cells dated it differently |
| Listing hands during an upgrade sent the base build's directories a question that they could not read | Only writes were gated by the level |

Afterwards, with `--messages`:

| Schedules | Seeds | Failed on messages, totals or hands | Failed on audio |
|---|---|---|---|
| Default | 200 | 0 | 0 |
| `--harsh` | 200 | 0 | 1 |
| `--browsers` | 182 | 0 | 2 |
| `--browsers --harsh` | 100 | 0 | 0 |
| `--failover` | 60 | 0 | 4 |

All but one of those on audio fail without messages too. In `--browsers` seed 168 frames play twice, as they did before there were messages. The exception is seed 43, where a new room got its speaker 2 s late beside a slow member of the registry. It was not cut down.
Three failures of an earlier build (`--harsh` 44 and 59, `--failover` 40) stopped repeating after other changes, so their causes are not known.

## Wrong guesses in the judge

- A retained value was given 1 s. A link that loses the greeting learns of it only from the next manifest, so it now has 3 s, and `retained_wait_ms` times clean links.
- Hands were given 2 s, but they ride in pings, which are 3 s apart.
- A speaker's message that is refused for the loss of the floor already has a number, and may be reported as missed.
- A message's age was limited to 5.4 s, and then to 6.4 s, since it may wait behind a hole. On a starved host the SDK handed some over after 7 s.
- The first run on real machines blamed the relay for a retained value inside a 9 s stall of the listener's host.

## One cell on real machines

`one-cell-with-messages` failed, because one listeners' host had 5.8 of its 8 cores stolen. It had 385,158 of the 385,180 missed messages. No message had wrong bytes or order, was fenced, or was lost without a report, and no total or hand was wrong. Of 800,212 reactions, 797,565 were counted, through two losses of voice servers.

On the 14 hosts that never stalled, with 140,000 listeners, the longest gap was 367 ms. Messages took 66 ms, and 157 ms at the 99th percentile. 14 were reported missed, for no known cause, and one caption was 50 ms from its word.

## The cost to a voice server

`bench fanout --messages --seconds 8` takes turns with and without five messages of 200 bytes a second, and with one reaction from every listener. These are the percentages added in three rounds. The machine was shared and overloaded, and audio alone varied by up to 20% between rounds. So the medians are under 10%, but the worst rounds prove nothing either way.

| Listeners, frames a datagram | Backend's | Speaker's | Reactions |
|---|---|---|---|
| 1,000, 1, UDP | -7.8, 5.5, 14.9 | -9.7, 5.9, 23.1 | -11.2, 2.1, 18.3 |
| 1,500, 3, UDP | -9.0, 4.1, 4.6 | -13.2, 3.6, 5.7 | -6.8, -1.0, 0.0 |
| 3,000, 3, AF_XDP | -4.0, 7.9, 14.8 | -0.4, 4.8, 5.5 | -10.7, 2.4, 10.4 |
| The same again | -8.0, 2.7, 3.2 | -12.0, -5.0, -1.6 | -20.4, -6.9, 0.4 |

In that last run most listeners lacked up to 12 messages from the warm-up round, when a build shared the server's core. The benchmark did not yet note reports of missed messages, so it is not known whether they were told.

## Not judged

The count of listeners, a backend's capture times, cleared topics, events for hands, and a player's timing and delay. Simulated browsers send no reactions or hands, and put messages in order with the SDK's code, so they test the edge and not `web/src/inbox.ts`.
