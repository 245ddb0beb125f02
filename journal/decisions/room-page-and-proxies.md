# A room page that tells the truth, and the way through proxies

Used as a newcomer would, the page misled its speakers, and neither it nor the SDK worked where a proxy stood in the way.
This note was written afterwards, from f383809, 1609574 and 060a19f and their tests. Nothing here was measured against an alternative, so the options that lost are given by argument.

## The page

| What a user saw | Cause | Change |
|---|---|---|
| "You are on air" with the cluster down | The client kept the last status of a lost server. And a source was on air while it knew a grant, with or without a broker | A client that is not connected has no status. On air needs a lane |
| The same with the microphone unplugged | Nobody watched the track | The speaker ends with `microphone_lost`, and the page gives the floor back |
| Of two who took the floor at once, one waited with an open microphone | The page closed it on going from on air to off, and the loser had never been on | The status carries the grant's number. A grant above one's own means that the turn is over |
| Two with one name cut each other off | The relay knows a participant by name alone | With the demo backend, each visit adds a tag to the name, which the page hides |
| A second tab on one link waited for ever | A source that yields to its twin looked like one that waits for the floor | The status says `yielding`. A reconnection yields to itself for 300 ms at most, so after 1.5 s it is somebody else |
| Listen did nothing for 25 s when the first node was paused | Nodes were asked in turn, with no timeout | The next is asked too after 400 ms, and the first answer wins |
| Without the demo backend, the page died with its node | Only that backend listed the others | Every voice node serves `/v1/servers`. The page keeps seven, drawn at random so that a dead node's listeners spread out |

Comparing names would not do for the third: a floor that is granted and taken again at once may never show as one's own. Grants only rise, so they need no history.

Each message names the next step. A link that is cut short is caught in the page, by the length of its signature, since a server could only call it invalid.

## Behind a reverse proxy

A session's `Location` named the node's private address, so the page hung behind a proxy, and a path prefix broke every URL.

| Option | Why not, or why |
|---|---|
| Build the URL from `Forwarded` and its kin | The proxy must be set up to send them, prefix included, and the node must be told whom to believe |
| Require `public_url` | The default would still be wrong |
| **A relative `Location`** | Chosen. Only the client knows the name, scheme and prefix by which it came |

The absolute URL had a purpose: behind a load balancer it led back to the session's own node. So a session's name now starts with its node's, and any other node answers 307 for it.

A node still cannot guess how *other* nodes are reached, so redirects and standbys need `public_url`. The page uses the listed nodes only if the list has the URL by which it came; otherwise they are taken for a private network's.
We had written that a proxy needs no setting at all. Then WebSocket listeners got a standby on a second node, and the test under nginx failed until that node had its `public_url`.

Those URLs were read once, so a node kept sending players to where its neighbour had been. The address now comes from the catalog, and the names follow the cluster file.

## Through a forward proxy

The SDK looked names up once, on the caller's thread. Android forbids that, a door may move, and where only a proxy leaves the network there may be no DNS at all.
Names are now looked up on a thread of their own, and only while a client looks for a server. The price is a break: `join` no longer throws for a wrong name, and `Relay.resolve` is there for those who want that.

Tunnels take the way that the platform's `ProxySelector` names. The SDK writes `CONNECT` itself, since Android's sockets take no HTTP proxy, and gives the proxy the name and not an address.
A proxy that wants a password is not supported, and a relay URL has no path, so doors cannot be under a prefix.
