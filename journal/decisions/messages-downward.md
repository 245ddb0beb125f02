# Messages on their way down

## The problem

A message must reach a million listeners in order, through a failure, for under 10% of a voice server's CPU. Datagrams are that CPU's cost, not bytes.
Five messages a second in datagrams of their own would add 10% to 50 frames a second, and 60% to bundles of six. An acknowledgement of each would double that.
And a message lives 5 s, while a barrier waits only 400 ms for a fenced speaker.

## What was chosen

| Question | Chosen | Rejected on paper, and why |
|---|---|---|
| When does it leave? | In the wave's next datagram, which in a silent room is a beacon within 160 ms. Only what does not fit takes one more | At once in a silent room: 10 datagrams a second in place of 6 |
| How is a loss found? | A *manifest* for each sender names its last, live and retained numbers. It is repeated, and every hop asks for what it lacks | Acknowledgements. A serial for each hop: it means nothing at the next server, so each failover would fetch 5 s again |
| Retained values | Messages that outlive 5 s, listed in the manifest, so the same requests fetch them | A digest, as bookmarks have: a second mechanism. Clearings kept for good: they would use up the topics |
| A clearing that a node missed | `settled` says up to where a list is whole. A broker that has just started settles nothing, and so clears nothing | Believing the newest list: a restarted broker would wipe the score |
| The fence | The broker admits a speaker's manifest every 50 ms through the frames' own gate, and a listener hands over only under an unexpired one | A life of 400 ms: no repair on a far link. A barrier of 5 s. The successor's first frame alone: it may never come |
| Opting in | A byte at the end of the hello, which older servers pass over. The greeting leaves with the welcome | In pings: their end is taken by an optional report. A request: a round trip later, and needs an answer |
| Shards | The hub mails them one immutable board | A log in each |
| The count | Subscriptions state their seats, and a broker answers one that asks | The existing count: it includes standbys |

## What it costs

`MessagePathTest` counts datagrams at two listeners, of whom one takes five messages of 200 bytes a second. Both receive as many, with speech and in silence, and send as many.
`bench fanout --messages` measures the CPU.

## Wrong guesses

All figures are from the simulation, with five messages of 200 bytes a second.

**Lossy links.** Four of 24 listeners lose 20% each way, 40 ms from their server, for 30 s.

| Repairs of messages | Missed | Frames lost for each 1,000 |
|---|---|---|
| None for a link that counts as slow | some at each of the four | not counted |
| Out of the first half of the audio's budget | 79 of 3,600 | 8 |
| Out of all of it | 0 of 3,600 | 15 |
| **Owed apart, and only while the sum is within the budget** | 0 of 6,000 | 6 |
| No messages at all | | 8 |

**Full links.** One listener's link carries a share of what unbundled audio needs. The figures are the frames lost, and then the messages that came, in percent.

| Messages stop | Share 1.05 | 0.85 | 0.72 |
|---|---|---|---|
| No messages at all | 0 | 0 | 0 to 1 |
| While frames are left out | 0, 100 | 27, 80 | 31, 62 |
| Also while a slow link reports a queue | 4, 98 | 21, 85 | 26, 49 |
| Also for the rest of that slow spell | 13, 72 | 15, 30 | 21, 15 |
| For longer each time that thinning comes back | 1, 100 | 27 to 32, 41 to 46 | 10 to 14, 18 to 22 |
| **For longer each time that the queue comes back: 1 s, 8 s, 60 s** | 4, 14 | 0, 0 | 0, 0 |

A stall of 1 s in every 10 s costs no message under the chosen rule. A link with just enough room for the audio still loses frames each time that messages are tried again, and the first rule
served it better. The chosen one was taken because audio comes first on the links that are already slow. A trickle for those, enough for a score, was not tried.

**Found by fuzzing and on real processes.**

- A manifest's first live number was the lowest that its broker had seen, so a first message that was overtaken was passed over in silence. A broker now counts holes as live.
- A server that lost 16% of its datagrams took that for a full network, and refused repairs for longer than a message lives. Its listeners now ask their standbys.
- A greeting that overtook its welcome was dropped, and the newcomer then fetched 5 s of older messages before the retained one. It is now kept. Without a greeting, the newest are asked for first, until one is from before the join.
- On a real host that lost most of its cores, messages that had waited behind a hole were handed over up to 7.4 s old. Their age is now checked at the hand-over.
- A bridge whose broker had died gave a new server values that were long cleared. It now gives none after 2.5 s without a manifest.
- A sender that appeared late was taken to have begun after the join, though only its brokers were new. Expired messages are now reported only after an outage.
