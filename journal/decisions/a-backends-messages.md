# A backend's messages go through the registry's log

A backend calls any member, and retries at another. Its messages must have one order, arrive at most once, outlive one failure, and leave a retained value
for late joiners. They must not take the registry from hand-offs.

## The way in

| Option | Why not, or why |
|---|---|
| Straight from the member to the brokers | Two members would number a retry twice, and two brokers cannot agree. Not built |
| A catalog entry | Every node would hold every room's values, and each message would raise the version that barriers wait for. Not built |
| **A write in the log** | Order, idempotency keys, snapshots and backups all exist. It costs one commit |

The leader dates a message as it logs it, so an election does not use up its 5 s. A restore begins a new series, since listeners would otherwise drop
new messages as copies of numbers that the backup lacks.

The longest message to a room with the longest name is 1,271 bytes as an offer, and a datagram holds 1,199. Sending the room's id instead fails on a member that
has not yet seen a room made again, so such an offer goes in two parts.

## The way out

Every member sends each message that it applies to both brokers, and repeats a short check until the broker lacks nothing. Only the leader could have done so,
for a third or a fifth of the datagrams. But the answer would then have had to wait for a broker, and a leader that is cut from the brokers would have stopped all messages.
The same check refills a new broker, follows a moved room, and ends a value whose clearing a broker missed, so there is no second mechanism for those.

## Limits

A limit in the state machine would be exact, but would log each refusal and remember it under its key. So the leader applies the limits in memory, and each member
does so first for its own calls. A new leader starts with a fresh burst.

A 429 says that this try sent nothing. A member offers a call again after 200 ms, and the second copy may get in after the first was refused. So a call
that was offered twice gets 503 instead. The mutant `message-false-429` shows that it happens.

Messages share the memory for idempotency keys, which is 1,700 a second with the least heap. They leave half of its burst to other writes.
They also push other answers out of the last 200,000, so at the cluster's limit a retry after 100 s gets `answer_forgotten`.

## What they cost hand-offs

In the simulation, 4,000 messages a second from 500 rooms add under 20 ms to a hand-off. On real processes I guessed the same, and was wrong.

`bench api --rooms 3000 --calls 150 --messages 900,0,900` ran with all seven nodes and the client on four cores, of a machine whose load was 80 to 150. Each figure is
a median in ms, from three alternating runs.

| | Each message logged at once | Messages gathered for 25 ms (kept) |
|---|---|---|
| A hand-off, with no messages | 20, 22, 21 | 21, 21, 20 |
| Under 900 a second, first time | 82, 53, 71 | 46, 44, 57 |
| Under 900 a second, second time | 42, 45, 37 | 34, 46, 29 |
| A main room's, with no messages | 14, 15, 16 | 18, 19, 17 |
| Under 900 a second, first time | 68, 76, 51 | 43, 48, 57 |
| Under 900 a second, second time | 45, 56, 40 | 34, 48, 25 |
| A message of 20 bytes, back to back | 10, 14, 12 | 25, 25, 25 |
| One of 1 KiB | 11, 13, 12 | 25, 25, 25 |

Gathering was quicker in 10 of the 12 pairs under load, by about a fifth, and once had a stall of a second. A lone message does not wait.

The rest looks like a shortage of cores. Before gathering, 900 messages a second raised the use of the four cores from 1.8 to 3.3, and no thread passed 0.3. The leader's registry thread
went from 0.15 to 0.18, its HTTP thread from 0.05 to 0.28, and each busy broker from 0.07 to 0.21. That was not confirmed on more cores.

A broker keeps a small log for each open room that has ever had a message, which the catalog's budget does not count.

## Recordings

A recorder notes messages beside frames, and the assembly shifts them as it does their piece's audio. They get a file of their own. In the index they would have needed
no new field in the API, but an assembler reads an index whole when it retries, and a day of captions is over 100 MB.

Nothing asks for the level. A room has no messages before the raise, and a recording without any has the same pieces, index and bytes in the registry as before.

I first cut the messages at the catalog's date for the stop. With the registry 100 ms from most nodes, that lost the last message of 11 and 12 of 12 recordings,
because the cluster's clock is behind by that distance and a message's date is not. Each tape now cuts at the moment when it heard of the stop.
