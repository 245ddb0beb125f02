# Every role holds the whole catalog

## The problem

Audio, failover and resuming must go on with the registry and every directory down, and that includes a bridge or a
voice server that restarts meanwhile and must learn which broker carries a room. Brokers must also learn of every fence
before they may use a lease.

## Options

These were weighed on paper; only the last was built.

1. **Look rooms up on demand, and cache them.** Small, but a cache miss during an outage is a silent room, and every
   lookup is a state with a timeout and a retry in three roles.
2. **Signed grants that travel with the data.** The speaker shows a signed grant to its brokers, a ticket carries a signed
   route to the standby, a subscription carries it to the bridge. It needs no replication, but a signed grant says who
   *was* allowed; a restarted broker still has to learn what has been fenced since. So it needs a feed of fences anyway,
   and then two mechanisms say who may speak.
3. **Replicate the registry's whole table to every role.** A room is about 40 bytes on the wire, so 100,000 rooms are 4 MB.
   The work grows with rooms and hand-offs, never with listeners.

We chose 3. Its version number then does four jobs: it is a room's incarnation, a grant, a slot's epoch, and the fence
position that a lease carries. A grant needs no signature, since a broker admits exactly whom its catalog names.

## What it took to be safe

Entries flow downhill (registry, broker, bridge, voice server), and there the link's authentication is enough. One case
flows uphill. If the registry dies just after a cell heard of version V and a broker did not, that cell's votes all name V,
and the broker can never use them: both lanes could go quiet for want of one entry. So a broker may take entries from a
bridge, and since a cell must not be able to forge a grant, each entry carries an HMAC under a key that only brokers and
the registry have. Whole copies carry no such seal, so a broker takes those only from the registry or the other lane.

A second trap: a follower asks one source at a time, to avoid five copies of each answer. A lying cell could claim a high
version for ever and keep that turn. Requests to untrusted sources therefore stand outside the shared pace.

Rooms name broker *slots*, not brokers. Replacing a broker that carries 10,000 rooms is then one entry and not 10,000.

## The cost

Every voice server hears of every hand-off in every room. Bridges batch those for 10 ms, so it is at most 200 datagrams a
second for each voice server while hand-offs stay under about 2,000 a second. Far beyond that, the feed would have to be
filtered by subscription.
