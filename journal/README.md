# The journal

One note for each decision: the problem, what was tried, what it measured, and why one way won. A note's figures and class
names are those of the commits that it names. [docs/](../docs/) describes the product as it is now.
The failover and the overload control of 0.1.0, which several notes tune, were replaced by [the roll call and one controller](roll-call.md).

## The shape

- [What cells and redundant paths teach this design](00-cells-and-redundant-paths.md)
- [Every role holds the whole catalog](catalog-everywhere.md)
- [The catalog at scale: readiness, whole copies and a power cut](catalog-at-scale.md)
- [One lane, two, or three](how-many-lanes.md)
- [Where to merge the lanes, and how long to hold](lane-merge.md)
- [A frame's age, without a wall clock](age-without-clocks.md)
- [The choice of cryptography](cryptography.md)
- [Answering from the address that was called](reply-address.md)

## The floor and the records

- [The barrier, and fast hand-off](barrier.md)
- [The holder talks on until a hand-off can finish](notice.md)
- [The broker's lease is one second](lease-length.md)
- [How brokers are chosen, fenced and replaced](replacing-brokers.md)
- [The disk rule: distrust the disk at every start](disk-rule.md)
- [A leader that cannot work hands over](cut-off-leaders.md)
- [Operations that cannot silence or unfence a show](safe-operations.md)
- [Refusing what will not fit](running-out-of-memory.md)
- [Any member answers, from its own log](serving-the-api.md)
- [The directory: claims under tenures, and batches at two levels](directory.md)

## Finding and keeping a server

- [Doors with hints, in place of a signed cell map over HTTPS](doors.md)
- [Placement: random by free seats, over as many servers as the room needs](placement.md)
- [A standby is a reservation](reserve.md)
- [Who notices that a voice server is gone](failover.md)
- [A failover that does not wait for the listener](roll-call.md)
- [A second loss, and a standby that has failed unseen](spare.md)
- [The roll call on real processes](failover-on-real-processes.md)
- [A server that comes back empty](a-server-that-comes-back-empty.md)
- [Repeating frames against resending them](last-mile-loss.md)
- [When asking for help is the overload](overload-at-the-last-hop.md)
- [A full network must empty again](a-full-network.md)
- [A new address, and a listener that wakes](a-new-address.md)
- [Faults when the servers are nearly full](faults-near-capacity.md)
- [A lost neighbour's burst](a-lost-neighbours-burst.md)
- [Turning nine in ten away must cost almost nothing](a-flood-of-joins.md)
- [The cost of a join](the-cost-of-a-join.md)

## Speed

- [Running state machines on real sockets](real-threads-and-sockets.md)
- [The send path](send-path.md)
- [A frame path that allocates nothing, and what a listener weighs](frame-path.md)
- [What an idle cluster does](idling.md)
- [Ten thousand rooms on real sockets](ten-thousand-rooms.md)
- [Bundling](bundling.md)
- [Fewer bytes to each listener](fewer-bytes.md)
- [Encrypting once for many listeners](encrypting-once.md)
- [Audio on a core that the JVM also wants](sharing-a-core.md)
- [A survivor that stands still: audio had starved the compiler](a-survivor-stands-still.md)
- [Where a failover's 200 ms go](margin-in-a-failover.md)
- [A voice server's first seconds](start-up.md)

## Browsers

- [WHIP, RTP and WebSockets without a second relay](edges.md)
- [Failover for a player that knows nothing of it](webrtc-failover.md)
- [Packing and repair for WebRTC](webrtc-packing.md)
- [Fencing a player that has no clock](fencing-a-stock-player.md)
- [A standby, bundles and threads for WebSockets](websockets.md)
- [A room page that tells the truth, and the way through proxies](room-page-and-proxies.md)

## Running it

- [The canary listens to a real room, with a token that its cell makes](canary.md)
- [Knowing that the show is on air](on-air.md)
- [Replacing the cluster key under connected clients](replacing-keys.md)
- [Credentials that end when what they stand for does](credentials.md)
- [What rehearsing the operator's work found](rehearsing-operations.md)
- [Reading the code as a hostile client would](hardening.md)
- [Making a leak show in two hours](soak.md)

## Testing it

- [Judging 60 million frames a second without trusting the relay](the-judge.md)
- [Whose silence is it: the relay's or the link's](own-link.md)
- [The simulation, and whether it can find anything](simulation.md)
- [What a simulated listener costs](simulated-listeners.md)
- [A drill on many hosts with no conductor](drills-on-hosts.md)
- [An access network for a million simulated listeners](trunks.md)
- [The final at its full size, and the stampede that was in its way](the-final-at-full-size.md)
- [Climbing from one machine to a full cell](climbing-to-a-cell.md)
- [The runs of 0.1.0](runs-of-0.1.0.md)
