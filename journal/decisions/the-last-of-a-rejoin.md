# The last of a rejoin

## The problem

In two runs of one full cell on real machines, 99% heard after 1.7 and 3.4 s, and the last after 2.7 and 5.9. A drill keeps the datagrams of its slowest joins, and nearly all of those were phones.

| In the traces | It cost | Cause |
|---|---|---|
| 200 to 500 ms from a hello to its welcome, late in the rush | That | [The directory's queue](what-a-join-commits.md) |
| `locate 3829 5917` | 1.3 to 2.1 s | One slow door passed for a jam, so the next question, which was lost, was not repeated for three times as long |
| `offer 1547, hello 1548 1926` | 230 ms for each loss | The hello was paced by the door's 250 ms, although its own server had answered in 100 |
| `hello 1926, sealed 2055, hello 2427` | Up to 500 ms | A lost welcome. Audio that came without one was meant to end a rest, but did not wake the listener's timer |
| `queued 585, sent on 1190`, and a new hello at 1548 | About 400 ms | The hand-over between servers, which takes a phone three round trips |

## What changed

`LostHandshakeTest` plays each of these in the simulation, with a round trip of 100 ms. None has been measured by itself on real machines.

| Change | Before, ms | After |
|---|---|---|
| A newcomer asks the next door within 300 ms, however slow the last was. It asked every 150 before any had answered | 1,302 between two questions | Under 400 |
| A hello is paced by its server's offer, if that was quicker than the door | 590 for a lost hello | 190 |
| Audio without a welcome has the hello repeated 30 to 90 ms later | 340 for a lost welcome | Under 250 |

Released apps do not get these.

## What failed

**Repeating the hello exactly 30 ms after the audio** let nobody in through a link that drops every other datagram: the welcome always came next after audio that had got through. `OverloadTest` found it.

**Pricing the hand-over by each client's round trip** ([the patch](the-last-of-a-rejoin.patch)) looked obvious from the traces, and gained nothing. Eight simulated servers, two of them half as slow again, seated 1,000 listeners, 30% of them 130 ms away.

| Rule | The last hears, ms, six seeds |
|---|---|
| As it is | 1,400 to 1,480 |
| A far client is sent on only if that saves its three round trips | 1,480 to 1,590 |
| Only if its wait is longer than those | 1,410 to 1,480 |
| The nearest are sent on first | 1,410 to 1,470 |

Whoever is sent on goes to the front of the next queue, so the detour is all that it costs. The traces show those listeners because they were last in a slow server's queue, and they would have been last there too.

## What stands in the way of 2 s

- **The voice hosts' CPU.** In the steady run they were 90% busy for the first 1.2 s, at about 520 µs a join. [Cheaper signatures](cheaper-signatures.md) take 40 off that.
- **Bursts of loss.** Of 60,000 phones, one loses about nine datagrams in a row during its handshake. The last of the steady run repeated its hello eight times in vain.
- **The drill's own trunks,** on machines with stolen time. On seven of twenty voice hosts they held datagrams for up to 400 to 1,100 ms during the rush, and a join is three round trips.

## After these changes, on machines with stolen time

One full cell ran once more, on 6e0d99601, with up to five of a voice host's eight cores stolen. **The rejoin took longer:** half heard after 1.6 s, 99% after 4.2, and the last after 7.3. The machines differed from the run before, so that is no measure of the changes.
The directory's thread peaked at 0.6 of a core. But four of the twenty voice hosts took next to no joins, and had two to seven cores idle, one of them with little stolen; we take it that their [weights](slow-machines.md) were low.
The other sixteen were 80 to 99% busy. They rationed joins for 32 s between them, and listeners were refused 21,591 times. The last had each been sent on or refused three times or more.
So the next step is to let a rush use the servers that have been emptied.
