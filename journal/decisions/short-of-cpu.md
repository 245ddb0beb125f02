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
