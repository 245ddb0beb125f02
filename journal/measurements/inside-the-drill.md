# Inside the drill: its constants, and figures from past runs

These details are for maintainers of the drill. The measured figures are from builds before 0.4.0.

## Behind [drills.md](../../docs/drills.md)

In real time, a scenario of over 500 listeners begins with a *sound check*: for 17 s a few of them (a sixteenth of a large audience) join, hear and leave
a room of their own, so that the simulated clients' code is compiled before they are timed. Counters and CPU time count from after it.
A frame out of order or altered, or a lost record, counts there too. The first rooms are then given 3 s, and 3 ms more for each, to open; with 100 or more, the drill says when they were open.

The `busy-` scenarios need some 24 cores besides the servers', and their sizes fit one machine. To size them for yours:

```sh
tools/capacity/run udp 1 26000    # the mode, and a guess above its capacity
```

It raises the audience in steps, with no faults. The capacity is the most listeners that were served for a second with p99 under 100 ms, and at most 2% more frames in a datagram than were asked for.
It then drills three times at 80% of that. At three frames it drills at 90%, since those stairs stop at about 90% of a core.
Each run's `load_percent` is the busy time of the servers' cores before the first voice fault. On a virtual machine it includes time that the host withheld. A pass under 78 shows too little.
[Performance](../../docs/performance.md#faults-near-capacity) has our results.

A thread's lag is part of the gaps that its clients measure, so the timeline and the plot give `client_lag_ms` for each period.
A thread serves its seated listeners first, and newcomers take turns for their key exchanges, which use BoringSSL where an app would use Java. That wait is not part of `client_lag_ms`. It is reported as `key_exchange_wait_ms`, and counts against the relay in `first_frame_s` and `rejoin_s`.

It starts the seven nodes of `stagecast up` in a new folder, and makes 200,000 writes so that the registry's bounded memories are full.
Then 20 native listeners a second come and go, a quarter of them without a goodbye, beside WebSocket, WHEP and WHIP clients, rooms,
hand-offs, reads and a webhook. No name is used twice. Every five minutes it kills and restarts one of two nodes. Each minute it writes
every node's heap after a full collection, resident memory, threads, open files and disk to `samples.csv`. Each visit that heard nothing is a line of `unheard.tsv`, with its
time, server and room, the last kill, and what the visitor saw. It needs three cores, and judges nothing.

## Behind [drills-on-hosts.md](../../docs/drills-on-hosts.md)

`drill host` starts its nodes at once, or 15 s later if it must first make a [start cache](../../docs/configuration.md#start-caches). So leave enough time before the start for the whole cluster to come up; if it is not ready then, the run is void.
The full-size final was ready after 30 s, and not after 15.

- Each listener has an address in 127.0.0.0/8, and no socket. A voice server sends it its own datagram through its ordinary socket, and the drill on the server's host picks that up. The listener's datagrams reach the server from that address.

Give listeners hosts of their own. One of 8 cores plays 10,000 on a third of them. With 14,300, or with two voice servers beside the 10,000, some fell seconds behind.

| Hosts | Why |
|---|---|
| 12 `core` hosts, one for each broker. [4 cores were too few](../../docs/performance.md#the-final) | A host's trunks hand its servers about 180,000 datagrams a second at most. A broker gets 45,000, and 100,000 in the first seconds, when every room talks |
| 4 cores for each `control` host | By calculation, a bridge sends its 40 servers up to 20,000 packets a second |

## Behind [simulation.md](../../docs/simulation.md)

A few schedules in a hundred [miss that limit](../bugs/floor/silence-in-random-hand-offs.md).

The fault layer wraps each role's `Env`. A real node gets it through the drill's own main class, and takes its orders on standard input.
