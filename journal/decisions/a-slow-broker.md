# Replacing a broker that sheds its audio made the night worse

**This design lost, and is kept as [a patch](a-slow-broker.patch).** It passed its simulated tests, and [failed on real machines](#what-real-machines-showed).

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

## What real machines showed

In [the second night](../measurements/the-night-again.md) it deposed brokers 59 times, where the first night had 14 deposals in all. Brokers shed 46 million datagrams, against 9.6 million, and lane A brought the cells a third less than lane B.

- **Slots piled up.** A broker that was deposed counted as slow for a minute, so the idle ones that did not soon ran out. Several slots that were taken in one turn all saw the same broker as idle, and all went to it. `broker-a20` had four, and later two brokers had eight between them.
- **It fed itself.** A broker with several slots sheds, loses them all, and passes them on together. So did one that had only just taken a slot, while its speakers were still dialling.
- **The balancer fought it.** Slot 15 changed hands ten times in a minute, since a broker that had been emptied was the idle one that the balancer wanted.

The tests had one slow broker and sound spares. With a fifth of all cores stolen there is no sound spare, and a move costs more than a slow broker does. A next try should move one slot at a time, and be run against the replay of stolen time on all brokers at once.

## What it left open

The line for late timers comes from stolen time, since no real run has counted them. A broker that is late but sheds nothing keeps its slot, and so does a main room's.
If the spare proves no better, the slot stays there, and the first broker is tried again after a minute.
