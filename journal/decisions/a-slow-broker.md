# A broker that sheds its audio loses its slot

## The problem

In [the night](../measurements/the-night-on-0.6.0.md#the-gaps-in-asia) a starved spare took a slot, answered every probe for 27 s, and shed most of its audio.

| The night's brokers that had a slot | Stolen, of the time that the host asked for | Shed, beside the frames admitted |
|---|---|---|
| Three spares | 55 to 73% | 0.7 to 2.4 times as much |
| One beside the registry's leader | 43% | As much |
| Three in Brazil | 30 to 39% | A sixth to a fifth |
| The others | 8 to 52% | Under 2% |

## The rule

From level 2, a broker adds three bytes to its answer to each probe, so there is no new datagram.

- **Whether it sheds:** over a third of its holders' audio in the last 1.6 s, leaving out the worst 200 ms, so that one pause does not count.
- **How many of its timers were over 1 ms late.** That is all that an idle spare can show.

The leader deposes a broker that sheds if it has had the slot for 2 s, most of the other brokers keep up, and the next one is idle and not slow. The rule that the other lane must stand in is unchanged.
*Slow* means that it has shed in the last minute, or that over half of its timers are late. A slow broker also comes last when a dead one is replaced, and among equals the one with fewer late timers goes first.

In `SlowBrokerTest` the lane carries again about 1.7 s after its broker drops to a third of the speed that it needs, and 2.1 s after it dies. Before, it never did. A slow broker is noticed later than a dead one, but confirms its own fence, so nobody waits out its lease.

| Other options | Why not |
|---|---|
| Stolen time or late timers alone | My first plan drew the line at a third. Brokers carried their load with 52% stolen, and idle ones showed 32 to 36% |
| Move the slot to a broker that has one already | If the rooms are why it sheds, they would take that one down too |
| Time the probes at the registry | The leader's own lag and the way's jitter are in that figure |

## What is left

The line for late timers comes from stolen time, since no real run has counted them. A broker that is late but sheds nothing keeps its slot, and so does a main room's.
If the spare proves no better, the slot stays there, and the first broker is tried again after a minute.
