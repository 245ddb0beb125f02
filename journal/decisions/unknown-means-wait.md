# Drains and moves: what is unknown is refused, or waited for

Figures are from the simulation.

## The problem

Drains, removals and moves of slots rested on evidence that proved less than it was taken to. One case had a failing test, and the
others were suspected from reading. Each was reproduced before it was mended.

| Case | What happened | Test |
|---|---|---|
| A cell's directory is down, and one bridge sends to its broker but gets nothing back | The other bridge's removal was accepted | `DrainRefusalTest.keepsItInASilentCell…` |
| The same, and the other lane's broker is drained | The slot moved, and the cell was silent for 520 ms | `NeededLaneTest.movesNoSlotWhileACellThatRuns…` |
| A room's only listener is moving to a cell, and the old cell answers 900 ms late | The new cell's drain was accepted | `DrainAmidMoversTest` |
| A server with a speaker on air is cut from its directory and its bridges | It was taken for dead, and its drain and removal were accepted. The brokers now say which node a holder comes in through | `SecondEncoderTest.aDrainIsRefusedWhileOnlyTheBrokersHear…` |

## Who gets a broker's audio

With no report from a cell, the registry fell back on the brokers' roll calls. A name in one shows only that a bridge can send. Two patches had
narrowed that fallback, each for one kind of removal, and moves still used the first version.

| Option | Cost |
|---|---|
| Have each bridge say in its roll call whether the broker answers it | A second path for the same fact, with its own ages and losses. Not built |
| Count only the bridges' own reports | While a running cell's directory is down, no slot is moved by plan, and no working broker, nor a bridge of that cell, is removed |

We took the second, and deleted the fallback and both patches. An operator can end the wait by draining that cell, since a cell
whose drain is over holds up nothing. A dead broker is replaced as before, on the word of the other cells.

One case is slower. If a broker is cut from the registry alone while some cell's directory is down, a hand-off stays pending and the holder talks on.
Before, that broker was deposed without knowing whether the cell had the other lane.

## Whether a room is empty

A listener who changes cells between two cells' replies is in neither. A drain now counts twice, and takes each cell's larger number.
Counting again only after a slow round would have been cheaper, but it rests on how long a cell keeps a departed listener, and drains are rare.

The overview does count again only after a slow round. It used to skip that when a cell had more than one page of rooms. Now it never skips it, and a cell that
there is no time to count again is named as silent, which marks the count as partial (`HeadcountTest`).
