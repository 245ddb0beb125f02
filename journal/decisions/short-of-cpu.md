# A voice server that is short of CPU

## The problem

Three voice servers with 2,100 listeners were left a quarter of the least CPU on which they played steadily. In 0.3.0 the cell then heard under 5% of the frames.
Frames, roll calls and requests shared one socket, and listeners who heard nothing filled it.

## What each change gained

The real runs were on a busy machine, one run each. Figures are the share of the frames that was played in each second.

| Change | Where | Played |
|---|---|---|
| Links between nodes get a socket of their own | real | 8 to 29%, and 7 s to recover |
| Stale requests are dropped unopened, and handshakes are rationed | simulation | about 20% for 5 s, then nothing, since the listeners gave up their sessions |
| The server promises its next datagram honestly, and the SDK waits for it | simulation, two shards | 12 to 25% |
| A late wave carries all the newest frames that fit, 13 in place of 8 | the same | 14 to 41% |
| An overloaded thread answers one request for 16 datagrams of audio | the same | at least 20%, with one shard too |
| All of these | real | 22 to 102%, and as before within a second. An earlier run had 6 to 83%, with three seconds of twenty under 20% |

In the first second of an overload, before any promise has reached them, listeners send 30 datagrams each.

## Wrong guesses

- **A deadline of 250 ms for requests.** One turn of a starved thread can take longer, and then every request is stale. It is now 600 ms.
- **Answering every fresh ping.** The retries of a crowd fall together, and their answers took half of some seconds. A dropped datagram now prolongs its session's lease, so a ping needs no answer.
- **Treating the overload as a jam in the SDK.** A jammed listener reports a queue of 330 ms. The server took that for a full network, and cut its datagrams to two frames.
- **Reading the nodes' socket once a turn.** After 256 requests the last frame seemed so old that the feed could pass for dead. The loop now reads it again before it ticks. This was reasoned, and its own gain was not measured.

## What is left

The SDK of 0.3.0 caps a promise at 400 ms, so a crowd of those gains only from the server's side of this.
In the real runs, 16 to 23% of the frames were already too old when a server read them. The cause was not found.

## The exact rules in 0.4.0

One controller in each thread of a voice server, `Pace`, holds a *step* from 1 to 12.

| Step | Is reached when | The server |
|---|---|---|
| 1 to 3 | its core is over 70% busy | bundles that many frames |
| 4 to 6 | audio waits over 40 ms in it (20 on a full core), or 60 ms in the network | bundles that many frames |
| 7 to 12 | that goes on at six | sends 6 frames in 7, and so on down to 2 in 8. If only CPU is short, small frames are bundled up to 8 instead. It repairs nothing, and refuses newcomers |

The network's queue is what two thirds of a panel of 24 native listeners report, drawn at random, at two thirds of their addresses; if it holds their reports up too, that delay counts.
A browser counts as waiting only if its round trip is over 300 ms, or it stalls or reports heavy loss. Unless those who wait are two thirds of all who are seated, only native listeners are thinned, and no newcomer is refused. The step falls when the load would fit one lower.
Frames shorter than 20 ms count by their time: eight of 2.5 ms are one.
A server also refuses newcomers when, at six frames and with the listeners that it would inherit from its worst machine, it would be over 80% busy, or over 73% with frames too large to bundle.

Audio goes before requests. One that has waited 600 ms is dropped unopened, and a thread that thins for lack of CPU tells its listeners to ask less often. Joins wait in each thread's [admission queue](../../docs/cells.md#the-admission-queue), which slows while audio is late.

The registry's leader begins a write only while earlier ones are getting through its log and out to the cells. The rest wait in line, and [are refused](../../docs/api.md#overload) if it does not empty. While that lasts, each member refuses most of the excess itself. Main rooms have a line of their own.
A bridge reads main rooms' frames first, and drops others that have waited 150 ms.

A broker that cannot empty its socket in a turn drops datagrams unopened, as `broker_behind`: those of speakers without the floor once they have waited 50 ms, and holders' from 80 ms,
with 4 ms more for each doubling of the room. It drops no audio while idle speakers are most of the load, and never a main room's or its largest room's. Subscriptions tell it how many listen.
With forwarders, it drops any standard room's datagram that has waited 150 ms for its hub.
