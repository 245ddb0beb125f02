# One checkpoint numbers a speaker's sources

## The problem

A listener's mark never goes back, so each new source of a speaker must number its frames above all earlier ones. The same numbers decide which of two devices is the later.
Seven mechanisms did this, and the cluster's clock decided when the others knew nothing. Three tests failed because of that:
[a replaced device came back, a new device was ended](../bugs/speakers/old-speaker-ends-the-new.md), and [a holder was numbered below the marks](../bugs/speakers/holder-numbered-too-low.md).

## The rule

Each speaker in a room has one checkpoint: the highest sequence, whose it is, and the newest application. Any two checkpoints merge, in any order.
A broker reads it from the registry before it answers a speaker, numbers each new source above it, and files the change. The registry answers both of the room's brokers.

While the registry is down, brokers count on from their own copy and from the one that their lane's cells keep. Those numbers are lost if every node then restarts.
So a broker that inherits a grant first has the registry commit a skip of 2^37 sequences, and then moves its source above that. It skips nothing for a source that is on air in the other lane, so replacing a broker costs no write and no jump.

| Mechanism | Now |
|---|---|
| Bases from the cluster's clock, and the cells' estimate of it | Deleted |
| Base steps with bookmarks renewed by frame count | One step of 2^24. The checkpoint changes only when a source does, or crosses a step |
| Bookmarks in the registry, for each lane and grant | The checkpoint. A hand-off costs each lane a read, where it cost a write |
| Remembered applications | Part of the checkpoint |
| Bookmarks in cells | Kept, as a sealed copy of the checkpoint, for a broker that restarts while the registry is down |
| Even and odd bases for the lanes | Kept, so that two brokers can number without the registry |
| The client's arbitration between brokers | Kept. Only the source hears both brokers |

## Options that were not built

| Option | Why not |
|---|---|
| The registry issues every number | A backup could not take over with the registry down, and each takeover would wait for a commit |
| A provisional number, then one from the registry, for every source | Every source would jump twice, and 53 bits would last for only 65,000 changes |
| Bases from the catalog's version | A day at 10,000 hand-offs a second takes 31 bits, which leaves too few for counts and takeovers |
| Keeping the clock as a floor | After one skip the bases are 37 hours ahead of it, so the rest had to be right without it anyway |

## What the property test found

`SourceFaultsTest` runs 30 random restarts, cuts, hand-offs and new devices for each seed.
The first version aired a replaced device in 3 of 40 seeds. A dialer repeats its hello unchanged for 2 s, so a device that had since been numbered and replaced still arrived with no base, and passed for new.
An application that would replace another must now show by a ping that it has no base. After that, 200 of 200 seeds passed.

## Costs and limits

- A speaker's first answer takes one more round trip, from the broker to the registry. A broker waits for 1 s at most, and not at all once it knows that the registry is down.
  At an overloaded broker that delayed a caster's start beyond `BusyBrokerTest`'s 400 ms, so a holder's checkpoint is read at the grant.
- A device that replaces another takes one more round trip to the broker. An SDK of 0.3.0 takes up to 200 ms more.
- With the registry out of reach, a broker that has restarted knows only the holder's checkpoint. At first that ended the newer device of a speaker without the floor, if it was away when the older one or the registry returned.
  The lanes' parity settles it with no clock: a base of a broker's own lane that it did not give out is from before its run, and so older than a device that began there.
  If that broker never heard the newer device, or restarts again before the registry is back, no node knows the order, and the older device still wins.
- Sequences now start near 2^25 and not 2^50, so each frame's header is about four bytes shorter. Speed was not measured.

## The exact rules in 0.4.0

**Sequences only rise under one grant**, however often the speaker's source changes. The registry keeps a *checkpoint* for each speaker: the highest sequence so far, and the newest application.
A broker reads it before it answers the speaker, numbers each new source above it, and files the change. A device that was replaced therefore stays out.
While the registry is down, brokers count on from their own copy, and from a sealed one that the room's cells keep.
