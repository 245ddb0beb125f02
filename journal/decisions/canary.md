# The canary listens to a real room, with a token that its cell makes

## The problem

Every alert was built from the servers' own counters. A fault that no counter describes, such as a build that seals audio
wrongly, would have shown nowhere. Each cell needed a real listener. Two things stood in the way: no node can mint a
token, which is what keeps a bad cell from making itself an admin, and the backend must not see a stranger in its lists.

## Options

Only the last was built. The others are argued, not measured.

| Option | Why not |
|---|---|
| A canary room with a canary speaker | It works between shows, which is its merit. But it needs a room and a grant in the catalog, which nodes of 0.1.0 would list and post to webhooks. It needs a speaker's credential on some node. And it tests one pair of broker slots, which need not be the match's |
| A separate process with a token from the operator | Not on by default, the token expires, and it is counted and listed |
| A tap inside the voice server | It would skip the door, the handshake, the ciphers and the SDK's gate, which are what the counters cannot see |
| The SDK on a real room, admitted by the cell's key | Chosen |

The cell's key already makes tickets for any room, so a token sealed with it gives a voice server nothing new. The
token's participant is the empty name, which no JWT can carry. The roster signs its receipt without telling the
directory, so nothing downstream needs a filter.

## Details that mattered

- **One for each cell, without an election.** Voice servers already report to each other five times a second. The first
  by name runs the canary. Two may run for a moment after a pause, which harms nobody.
- **Mixed builds.** An old standby would take the canary over by its ticket and list an empty name. So each load report
  says whether its sender knows canaries, and the canary runs only when all do.
- **It must not leave its cell.** The SDK's answer to a sick cell is to go to another, which would hide the very fault.
  Its `Env` drops datagrams to any other address.
- **It joins afresh every 30 s.** A seated listener survives a dead directory, a full cell and broken doors. The alert
  should say what a newcomer would get.

## What it showed

In `tools/alerts`, with all four brokers killed, we expected `BrokerSlotVacant`. It did not fire: with no lane left the
registry deposes nobody, on purpose. `OneLaneSilent` needs one live lane. So no paging rule had covered the loss of all
audio, short of reading it from `NodeDown`. `CanaryDeaf` fired for both cells. In the same run four servers of 60 seats
held 240 listeners beside their canaries.

## What it costs and misses

One more listener in each cell, and one room's stream into a cell that has no listeners. With no room it is idle. With no
speaker it proves only that the feed's beacons arrive. It shares its host's network. It shared its voice server's thread too, [until that held up a failover](a-survivor-stands-still.md).
