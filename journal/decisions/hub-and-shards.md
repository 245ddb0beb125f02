# One hub and several shards in a voice server

## The problem

One thread read a voice server's socket, answered every ping and tagged every datagram. Sender threads spread only the system calls.
A profile of 0.3.0 put that thread's limit at about 70,000 listeners, whatever the cores, and joins competed with audio for it.

## Where to cut

| Option | For | Against |
|---|---|---|
| A whole server in each thread, each with its own name | No new code | Links, subscriptions and roll calls multiply by the threads |
| Each shard has its own seats, with a copy of the catalog and a proxy of the roster | The hub sees no ping | A participant's two sessions land in different shards, so replacement and removal need a protocol between them. Each shard holds a catalog |
| Shards take one lock for all bookkeeping | The smallest change | A shard that is preempted with the lock stops the frames and the roll call |
| **The hub decides, and shards do what costs per datagram** | One seat table, roster and catalog, so the rules for seats are unchanged | The hub still spends a few microseconds on each join and on each ping of a seated listener |

Only the last was built. A shard has its socket, handshakes, sessions, leases and waves, and answers standbys' pings and all requests for audio by itself.
With one thread there are no shards, and mail is a direct call.

## How a datagram finds its shard

| Option | Verdict |
|---|---|
| A port for each shard | Firewalls, doors and the catalog would all change |
| `SO_REUSEPORT` with the kernel's hash of the address | A phone that changes its address would reach a shard that lacks its session |
| One thread reads and passes on | That thread is the limit again |
| **`SO_REUSEPORT` with a classic BPF program on the session's number** | 13 instructions, no privilege, and clients need not know |

Links between nodes mark their numbers, and so get a socket of their own even on one core. Anybody can forge that mark, so this guards against a crowd and not against an attack.
The first socket is bound before it is shared. Otherwise a second copy of a node would silently take a part of its traffic.

## What went wrong

- **A ping that follows a ticket's hello was lost.** It arrived while the hub was still making the seat. Running the listening tests with three shards showed gaps of 560 ms for a far phone. A connection now keeps up to four early requests.
- **The hub was woken for every ping.** At 30,000 listeners on two cores of a busy machine it took 0.19 cores. Only 0.045 of that was the pings' own work, 0.03 was the round of the seats, and most of the rest was switching threads. Shards now gather requests for 2 ms.
- **A lost standby was replaced for all listeners in one pass.** By the cost of one replacement, that would stop the hub of a server of 50,000 for over 100 ms, just after a failover. This was estimated and not measured. It now replaces 8,000 a second.
- **Each roll call first went through every shard.** Its answer then waited for the slowest of five threads, and for the hub a second time. On 44 virtual machines with 10 to 40% of their time stolen, a full cell counted 43,705 absences, and standbys sent 13% of the audio. A run of 0.3.0, on other and steadier machines, had 11,744 and 3.6%. The hub now answers at once, unless a shard has left its last five outlooks unanswered.

## What it costs

- With shards, a frame is copied to the heap once, and each shard that has listeners of its room gets a task. A server with one thread allocates nothing for a frame, as before.
- One stalled shard starts the standbys of all the server's listeners, and does so about 100 ms later than the death of the process would.

## The threads in 0.4.0

A voice server has one *hub* thread and several *shards*. The hub keeps the links to other nodes, the merged frames and the seats. Each shard serves a share of the listeners: their handshakes, their requests and their audio.
The threads share no state, and send each other mail. They do share one port, where the kernel picks a socket by each datagram's session number. Links between nodes have a socket of their own, so frames never wait behind clients.

A broker that is alone on its node has a hub and up to eight forwarders. The hub decides who may speak, and gives a forwarder a *flow*: the leave to pass on one holder's frames until it is taken back. Stages are mixed on threads that do nothing else. Every other role has one thread.
