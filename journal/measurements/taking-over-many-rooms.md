# A spare takes over many rooms

`bench rooms --takeover` kills a broker, and times a spare on the same single core until every room has been heard through it. The fence's floor is 2.04 s, and the aim is 2.5.
The spare was warmed by `STAGECAST_WARM_UP=on` and `--warm-up 75` or more. Unless it says otherwise, each figure is one run on a busy shared machine.

| Rooms | Cold, s | After [the warm-up](../decisions/warm-before-the-crowd.md) | With speakers in the warm-up too |
|---|---|---|---|
| 1,200 | 2.18 | 2.17 | |
| 2,500 | 4.10, 6.05 | 2.30, 2.48 | 2.24 |
| 2,500, on a quiet 32-core machine, before tracks | 5.59, 4.60, 7.35 | | |
| The same with tracks, alternately | 9.25, 7.18, 9.27 | | |

So a spare that has warmed up meets the aim, at the most rooms that the manual gives a core. A cold one does not, and is cold for about a minute after its start. Why it seems to have got slower was not looked into; other changes landed beside tracks.

We had expected the warm-up to lack speakers, since it has only one. [A patch](taking-over-many-rooms.patch) adds 60 rooms whose speakers dial again in each wave. Its gain is within the noise, so it was left out.

## The night's hosts

The first night set 52 hosts of 8 cores aside for brokers and the registry, and 32 for bridges and directories. Brokers used 47 cores, and bridges 17.

| | Before | Now |
|---|---|---|
| Working brokers, and spares | 50, 2 | 32, 8 |
| Bridges | 48 | 32 |
| Cores of the brokers' and the registry's hosts | 416 | 145 |
| Cores of the bridges' and the directories' hosts | 256 | 128 |

A broker takes 3.4 to 5 µs a frame, so its 1,750 talking rooms need under half a core. Fewer brokers would do, but a host's trunks deliver only about 180,000 datagrams a second, and a lost region doubles some brokers' load.
Each region now has both lanes and their spares. Before, two regions had no spare at all.

The new list has not run on real machines. A night of 650 listeners and 199 rooms, with the same regions and faults, kept every limit in the simulation but the one that the scenario expects to miss: a hand-off just as a broker died was silent for 657 ms.
