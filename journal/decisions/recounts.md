# A recount goes to its asker, at its asker's pace

## The problem

The first night of 50,000 rooms on real machines brought the registry down to 1% of its calls. A member that missed a broker for 1.5 s asked for a recount,
and the broker then named every speaker to all five members, in each of the next three or four roll calls. Each lapse also made the member look at every speaker again.
For 62,000 speakers that was 5,000 datagrams and 0.22 of a core a second, at members that were well.

## Options

| Option | Result |
|---|---|
| The broker sends its whole list to the asker alone | Spares the others. But 52 lists land at once in the socket of the one member that is known to be slow. Not built |
| The broker paces the list | It cannot know how fast the asker reads, and the asker cannot know when it has everybody. Not built |
| **The member pulls the list** | Chosen |

A broker numbers its speakers as they come, and keeps no state for a recount. Each datagram of the answer says which span of those numbers it covers, so a loss is seen and asked for again.
The member asks for 16 datagrams every 8 ms, of one broker at a time, and only while it is [listening](not-listening.md). That is under a tenth of its thread.
It says that a room has no speaker, or that its holder is lost for want of any report, only once both brokers' recounts are whole. Before, it trusted that one of three tries had arrived.

A lapse now doubts only the speakers in that broker's slots. A speaker of whom no broker can be asked leaves the watched set until one can.

## The gain

In the simulation: 52 brokers, 26,000 connected speakers, and one follower that is paused for 1.7 s in every 3. These are datagrams a second from brokers to a member that is well.

| | No fault | With the paused follower |
|---|---|---|
| Before | 1,810 | 2,430 |
| This change alone | 1,810 | 1,760 |

The difference grows with the speakers. Reading them costs about 44 µs a datagram, where a ping costs 5. `CrowdedCensusTest` keeps the property in bytes.

## What went wrong

- I first slowed a follower to 670 datagrams a second, as on the night, and saw hardly any recounts. A member that is evenly slow still gets some of each roll call. It takes stalls, such as a collector's.
- I made departures wait for a whole recount too. `RollsTest` has a link that loses every full datagram, and no speaker was ever lost there. Two brokers' word that somebody is absent needs no list.
