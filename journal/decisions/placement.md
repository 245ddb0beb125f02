# Placement: random by free seats, over as many servers as the room needs

Two demands pull apart. A final must spread evenly over 240 servers within seconds, on load figures that are already old. And 10,000 small rooms must each stay on one or two servers,
because every server that carries a room takes both of its lanes.

## Picking among servers

A door sees its cell's loads as they were at the last report, up to 200 ms ago. At 70,000 joins a second that is 14,000 joins made on the same figures. Jitsi's controller has the same problem
and adds an assumed load for each recent join (https://github.com/jitsi/jicofo, `reference.conf`), but it is one process and we have 40 doors that cannot see each other's picks.

We put four rules into `Placement.draw` in turn and ran `PlacementTest`'s model: 40 servers of 8,000 seats, a report every 14,000 joins, one seed. The losing rules were one line each and were not committed.
"Burst" is the most joins that one server got between two reports. An even share is 350.

| Rule | 200,000 into an empty cell: fewest to most | Burst | 70,000 into a cell at 5,000 with one empty server: that server's share | Burst |
|---|---|---|---|---|
| The emptiest | 0 to 14,000 | 14,000 | 14,000 | 14,000 |
| The emptier of two at random | 4,852 to 5,166 | 722 | 3,455 | 728 |
| Uniform | 4,788 to 5,144 | 400 | 1,784 | 400 |
| **In proportion to free seats** | 4,923 to 5,096 | 414 | 4,455 | 911 |

Two random choices is the textbook answer, but on stale figures it sends the emptiest server twice its share however small its lead, and a server's join rate is what limits a stampede.
Proportion to free seats is as smooth as uniform when the servers are level, and leans only as far as they differ. Its weak case is the last column: one new server among nearly full ones is offered more
than it can take. It then answers `BUSY`, and each answer from a door names two more servers.

## How wide a room is

Each room ranks cells and servers by a hash of its id, so all doors agree without talking, and it uses one more server for each 64 listeners. Seated counts lag a rush by a report and a handshake,
so a door also counts the questions that it has had for the room in the last 2 to 4 s, and scales them by the number of doors. In the simulation, 20 rooms of 8 each sat on one server and one standby, and a room that grew from
nothing to 3,000 in 1.5 s ended with 227 to 525 on each of 9 servers (`GrowthTest`). The excess is the head start of its home cell, and does not grow with the room.

We considered having the registry tell every cell how large each room is. That would put the registry on the join path's inputs and give it work for every room, for no gain that the above leaves open, so it was not built.

## A wrong guess

We thought that "has a feed" was a steady fact about a server. But a server that takes its first listener has a room and no feed for it until its subscription is answered. It told its peers so, and they offered it to nobody for the next 200 ms.
A feed now counts as dead only after 500 ms.

## The exact rules in 0.4.0

**The cell.** The candidates are the cells that the room is assigned to (all, by default), except any that is draining. Each has a *weight*, which sets its share of joins.

- The listener's preferred cell, if it has one, comes first. A dead cell or one of weight 0 comes last, even if it is preferred.
- The cells of the door's own region come before the others, so weights share out the joins within a region. Up to three of the six cells that a door names are in other regions, for when its own is full or lost.
- A small room has one fixed order of cells, drawn by weight from its id, so its listeners in a region meet in one cell.
- A room is big once the door sees 64 of its listeners in the door's cell, or arriving within 4 s. The order is then drawn afresh for each listener.
- A cell refuses if it is full, has no directory, or has no *feed*, which is its supply of audio from the brokers. The listener then tries the next. It gives up on a silent cell after two rounds of questions.

Doors learn within about 2 s that a cell is dead, also while the registry is down. Each bridge tells its lane's brokers whether its cell has a voice server, and the brokers answer with the cells that have not said so.
A cell counts as dead only if every broker that the door's bridges reach agrees.

**The server.** The door names three servers. It picks the first two among those that the room uses, and the last from the whole cell.

- A room uses one server for every 64 of its listeners that are in the cell or on their way. It uses more if those lack the seats for the room to double.
- The pick is random, in proportion to the seats that each server offers.
- A door that is one of the room's servers puts itself first, which saves the listener a round trip. It does so for up to 500 listeners a second, and not while it is much fuller or busier than the others.
- A server offers its free seats, less those owed to listeners who must leave an overfull or draining server, and no more than its processor and network would bear. While joins are queueing, it offers fewer: each 700 ms of waiting halves its offer.

Voice servers tell each other their loads five times a second, and at once when they fill up. One that is silent for 700 ms, or that the bridges have lost, is offered to nobody. A new cell or server fills with new joins, since the relay evens out load only by moving listeners out of a reserve.
