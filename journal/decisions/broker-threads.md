# A broker on several cores

## The problem

A broker was one thread. Its state is what fencing rests on, and a speaker of 0.3.0 picks its session number at random, so datagrams cannot be steered by room.

## Options

I built only the last. The other figures are estimates from the profile of one thread.

| Design | Four cores against one | Why not |
|---|---|---|
| A whole broker on each thread | 4 | The registry, the bridges and the deny-list know a broker by its node. Four nodes on one machine already do this |
| Threads open and seal, and the hub judges every frame | 2.4 to 2.7 | The hub keeps over a third of the work |
| Threads judge under a read lock | about 3.5 | The frame path would lock, and the simulation could not test it |
| **The hub judges one frame, and opens a flow for those that follow** | about 3.7 | Chosen |

## How flows stay safe

The hub is the broker as it was. After it admits a frame from a room's only source, with no notice given, it opens that connection's `Flow`. A forwarder then passes on new frames of the same grant,
while the lease holds. Any other message goes to the hub, which suspends the flow while it acts on it. The hub closes the flow at any change of the room, its slot, its subscribers, or the speaker's connections or checkpoint.

The hub must know of a room's last frame before it confirms a fence. My first version closed a flow under its monitor, which let a stalled forwarder hold up the hub. A flow now has four atomic states.
If the hub finds the forwarder in the middle of a datagram, it assumes a frame captured at that moment, and goes on. The forwarder reads the clock and the lease before it enters the flow, so neither can be later than the closing.

With one core the forwarder runs on the hub's thread, so the ordinary simulated tests cover flows. The simulation runs each datagram whole, so it never meets the state in which both threads want a flow.

## What failed

At first a ping or a hole closed the flow until the hub had admitted another frame. That is unstable: once the hub is behind, all audio is sent to it, and what it drops makes more holes.
With 14,000 rooms on four cores the broker delivered 22% and used only 2.5 cores. I infer this cause from those figures and the code, and have no profile of that run. Flows now stay open while the hub is behind.
**The ratio of four cores to one has not been measured since.**

The hub's mail was bounded only by its length, with a main room's frames at the back of the same queue. In the simulation, 5,000 idle speakers whose pings took 120% of both hubs' time then silenced
a main room, and a standard room whose flow was not yet open: 0 of 100 frames each. Every frame had expired when the hub read it, so no flow could open. Main rooms now have mailboxes of their own, and the hub drops other mail
that has waited 150 ms. Both rooms are then heard. A speaker who dialled again also lost its flow, and pinged five times as often, until its former connection was forgotten. Since an overloaded hub makes speakers dial again, that fed itself.

Forwarders also woke for each datagram that was not audio, and each then woke the hub. They now all gather datagrams until the same moments, 4 ms apart.

## Bridges

A bridge costs well under half of what a broker does for each frame, and a cell's rooms already spread over any number of bridges in a lane. It remains one thread.
