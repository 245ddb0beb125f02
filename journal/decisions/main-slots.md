# Main rooms get the spares

## The problem

A final shared its brokers with whatever small rooms had been placed there. `Triage` spared the largest room when the broker's thread was short of time, but nothing inside a broker can help
when its socket or its network link overflows. In the simulation, 20 small rooms on a link of 500 datagrams a second were enough to cost the largest room its audio.

## Options

| Option | Why, or why not |
|---|---|
| Shed by the link's capacity, inside the broker | The broker would have to estimate a queue that it cannot see, and could do nothing about the inbound direction |
| Brokers that the operator marks as main | It protects nothing by default |
| Empty a working broker for the main rooms | It would cut the small rooms' capacity by itself, at the busiest moment |
| **Give a spare a slot for main rooms** | Chosen. A main room costs a broker 50 frames a second whatever its audience, so the spare stays nearly idle and can still take over a dead broker's slot |

For the move itself I weighed a fence for one room's change of slot. It would spare the other rooms of the slot half a second on one lane. But every later floor fence would have to wait for the former slot too,
frames would need an epoch for each room, and the models would need extending. `Regrouping` already moves rooms between two deposed slots, for regions, so main rooms use that and fencing is unchanged.

A room moves only to a spare in its broker's region. The catalog does not keep the region that a room was created with, and this rule keeps both that and the separation of the lanes.

Single rooms have since got [a move of their own](rooms-follow-people.md), which replaced `Regrouping`.

## Details that mattered

- A planned move waits while any holder reaches only the moving broker. With thousands of rooms that is nearly always so, and any speaker could arrange it. For this move only main rooms' holders count.
- My first rule let the spare take any deposed broker's slot. An overloaded broker misses six probes now and then, so its rooms followed the final onto both spares. Asking the bridges did no better, since their pings are lost too. The second rule waited for 5 s of silence.
  With no second spare, a dead broker's small rooms then ran on one lane for 6.5 s and not 2.1 s, and a broker that answered the registry but reached no cell was never replaced.
  Bridges now also report the brokers from which anything comes. A full link loses pings but delivers plenty else, so a broker that no bridge hears is dead or cut off, and the spare takes over within 2.5 s.
- A slot's last holder may always have it back. Otherwise a lane's last broker, paused and deposed from its standard slot, kept only its main slot, and the other stayed vacant for good.
- A main room that has its slot to itself does not move.
- Brokers already learn each room's audience from the cells' subscriptions, so they report large rooms. Counting at the registry would page through every room of every cell.

## Bridges, and brokers with no spare

Every room of a cell crosses the same bridges. One socket cannot be divided, since the kernel drops whatever comes when it is full. So a broker seals standard rooms' frames under a second session, derived from the link's,
whose number steers them to a second socket. A second session is needed because two queues reorder datagrams by more than the replay window of 64.

A broker reads other nodes on a socket of their own too, so its leases survive any load from speakers. All speakers share one socket, because those of 0.3.0 cannot be steered. `Triage` waited 50 ms before it dropped anything,
but a socket holds about 6,000 datagrams, which is less than 50 ms at this broker's speed. While a main room's holder is connected, it now goes by the depth of the queue.

## Checks

`MainRoomTest` grows a room to 600 listeners while it and 20 small rooms talk. Both lanes move, and no room loses a frame. With the full link, the large room then plays every frame.
A standard room of 101 listeners is not promoted, and still shares a full link's losses. That stays a known issue, with its test.

## The exact rules in 0.4.0

When a [main room](../../docs/api.md#main-rooms) shares a slot with standard rooms, the registry gives a spare in the same lane and region a *main slot*, which takes no standard rooms.
It moves the room there, one lane at a time. Rooms that are later created as main rooms go straight into that slot.

Such a broker still serves as the spare for one that drains, has sent the bridges nothing for 0.7 s, or has not answered for 5 s. It does not take the rooms of a broker that is merely overloaded.
After a takeover, its main rooms share it until another broker has been idle for 30 s. A second spare avoids that.

In a lane with no spare in the region, a main room stays where it is. That broker [drops standard rooms' audio first](../../docs/architecture.md#overload) when it is short of CPU, but it cannot protect any room if its network link is full.

Main rooms also have a share of each bridge. Standard rooms' frames reach a bridge on a second socket of the same port, so only they queue or are lost when it is short of CPU. The bridge's network link is shared, so size it for all of the cell's rooms.
