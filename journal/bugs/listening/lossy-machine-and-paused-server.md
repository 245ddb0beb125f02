# A lossy machine beside a paused server cost over 500 ms

**Found by** `FailoverScenariosTest`, whose schedule 21877 began to fail when other fixes changed the number of datagrams, and so the simulation's dice.

**How it showed.** One machine loses 29% of its datagrams, and a second later another server pauses. Under 6 throws of 200 a listener heard nothing for up to 584 ms.

**Causes**, from traces of single listeners:

- A lossy standby's first datagram held only frames that the listener had, and yet started the time to the spare afresh. The gap now runs from the last frame that was new to the listener.
- A spare that had been dialled early was asked to play only after its welcome, a round trip too late. It is now asked at the last chance, welcome or not.
- The spare was dialled in place of a new standby that was playing.
- A paused standby replaced a sound one, because it had once played unasked.

Later 3 throws of 151 missed, for two more causes:

- A lossy standby's first datagram to arrive was a beacon, which put the spare off by 120 ms. A beacon that names frames which never came now buys no time.
- A frame that had arrived waited behind a hole while the silence passed 500 ms. It now waits until 480 ms at most.

**Result.** 1 throw of 401 misses, by 26 ms. With two faults at once and random loss, some run of losses will always be long enough.

**Tried, and not kept.** Repeating a hello every 30 ms, where it waits 120 ms and longer. The placed run of losses then cost 566 ms in place of 606, for at least four times the hellos in every rush.

**Cost.** A spare is sometimes asked to play a round trip sooner. Not measured.

**Test.** That schedule, unchanged, in `FailoverScenariosTest.aRandomScheduleMeetsItsLimits`. `LastChanceTest` and `PhoneTest.aFrameThatIsInHand…` show the last two causes. `KnownGapsTest.aFarPhone…` places such a run of losses, and is expected to fail.
