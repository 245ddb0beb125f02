# Doors with hints, in place of a signed cell map over HTTPS

The first design had a client fetch a signed, cacheable map of the cells over HTTPS and pick a server from it. Join time counts from the URL, so when a cell's 200,000 listeners start afresh,
that map must be served 70,000 times a second, by something that survives the loss of any host.

## What each costs

We did not build the map. We measured its floor instead: a new TLS connection and one request to our own HTTPS server, against a `LOCATE` at a real door. Both ran on a local `stagecast up` cluster, whose JVMs use only the quick compiler,
on three cores of a very busy machine, twice for 5 s each. CPU is the server process's, less its idle use. So only the order of magnitude means anything.

| | Server CPU for each client | Round trips |
|---|---|---|
| HTTPS, new connection | 11 to 16 ms (245 and 291 requests) | 3 |
| `LOCATE` | 16 to 18 us (about 53,000 requests each) | 1 for each door, and a join asks one or two |

A tuned TLS server would be far cheaper than ours, and a CDN would take the load away. But a cached map is stale just when it matters: it lists the dead cell and the replaced servers, and each client finds that out by a handshake's timeout.
The signature would add nothing, since the handshake proves the node anyway. A false hint costs time and no more.

## Two steps

Cells cannot see into each other, so one door cannot know which servers of another cell are alive or full. Rather than guess, it names a few doors there, and those answer for their own cell. That costs a round trip.
In return the waiting for dead machines is done with cheap questions in parallel, and a cell with no feed, no directory or no seats says so at once.

In the simulation, with round trips of 4 to 20 ms, 10,000 listeners of one cell all heard again 0.08 s after a rejoin, and 1.4 s after one in which half of its servers were replaced (`stampede.toml`).
The listeners of a cell that froze heard again in another after 1.3 s, and those of one that was cut off after 3.1 s (`bad-cell.toml`). Work takes no time there, so these are the protocol's delays alone.

## What went wrong

**Hedging multiplied an overload.** A client that heard nothing asked again in each of five rounds, and a door dropped what was over 25,000 a second. So a swamped door got five times the questions.
Now no door is asked more than twice in an attempt, silence backs off faster, and a door answers 50,000. Offered 45,000 joins a second on two cores, a server completed 1,633 a second (1,458-1,866) at 72867dc and 2,669 (2,338-2,771) at 9293c30,
in three runs each. Other changes to the voice server lie between those commits, so not all of that gain need be this one's. [A steady pace](../measurements/the-cost-of-a-join.md#asking-doors) has since replaced the rounds.

**The drills hid a limit.** They give their clients every voice server as a door, while a generated URL named six. By arithmetic, 200,000 at once is 33,000 questions for each of six sockets that also carry a feed. The URL now names up to 48.

## What a join costs

In a tight loop on one core: the key exchange 82 us, an EdDSA token 69 us, the receipt's signature 28 us. The JDK's own X25519 took 119 us and its Ed25519 check 489 us, so Bouncy Castle does both.
ES256 through Nimbus and the JDK (74c703c) took 605 us, which is more than a core at a stampede's 1,700 joins a second; Bouncy Castle takes 106 us. A receipt is checked only if it would change the outcome.
Signing one Merkle root for a batch of receipts would save a seventh of the work, and was not worth a longer receipt.
