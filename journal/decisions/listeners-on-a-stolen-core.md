# Simulated listeners on a core that is stolen

## The problem

Runs on 44 rented machines were void, because one host's listeners fell over 200 ms behind. We blamed the key exchanges of a mass rejoin. The records say otherwise: both of the last two lags, 248 and 307 ms, came in steady play.

In the second, the host was 65% busy, which is 5.2 cores, while the drill's threads used 2.3. We take most of the rest for stolen time. Its watchdogs were never over 81 ms late, so it was no single pause, of the collector or of the host.
The datagrams that waited unread were 5,000 to 9,000, which is about 300 ms of one thread's. So one or two of the six threads got less of their core than they needed, and were pinned there.

## What changed

- A thread that is 40 ms behind leaves its core for a second.
- A link's delay is counted from when the trunk was unpacked. A datagram that has waited longer is delivered in one visit, where it was copied, and waited a second time for a timer.
- Timers run only as far as the datagrams have been read, so listeners do not take their own thread's backlog for a silent server.
- A calm listener's SDK no longer wakes for a promise that a later datagram has kept. That spares phones too.

The limit of 200 ms and the judge are unchanged.

## What it gains

Five loopback hosts on 32 idle cores, with 10,000 listeners on eight of them. A real-time process took 30 ms in each 40 of one listener core for 14 s. The two builds ran in turns.

| The first three changes, together | Worst lag, ms | Verdict | µs a datagram |
|---|---|---|---|
| Without | 233, 225 | void, void | 9.5, 10.1 |
| With | 141, 181 | passed, passed | 9.8, 10.4 |

All four peaks came in the first second of that process. Afterwards the builds were alike, so the thread nearly fitted the quarter that it was left, and the trial says little about a lasting shortage. The three were not measured apart.

| `bench sdk --listeners 2000`, busy machine, µs a frame | Before the last change | After |
|---|---|---|
| One frame a datagram | 4.3, 5.1, 3.9 | 3.8, 3.6, 3.3 |
| Three | 2.0, 2.0, 2.0 | 1.9, 2.1, 1.7, which is within the noise |

## What is left

The profile is as flat as [before](trunks.md#what-a-listener-still-costs). A host that loses most of the time of all its cores still voids a run.

`finals-night.toml` on 32 cores is still void, with a lag of 505 ms in one profiled run, before the first three changes. There the speakers take half of the clients' samples: 27% in their SDK, and 11% in looking up whether a slot is speech.
One thread on the machine was 99% busy, and the brokers dropped 160,000 datagrams for being behind.
