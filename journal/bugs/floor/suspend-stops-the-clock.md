# A lease woke from a suspend as young as it had fallen asleep

**Found by** a reading of the code.

**How it showed.** With its monotonic clock stopped for 5 s, as a suspend does it, a broker woke and still held its lease. Votes and frames' ages went by the same clock.

**Cause.** `System.nanoTime()` is `CLOCK_MONOTONIC`, which leaves a suspend out.

**Fix.** Every role's clock, the senders' deadlines and the life of a Raft vote now come from `BootClock`, which adds what `CLOCK_BOOTTIME` has gained. It asks the kernel only when a millisecond has passed, which every suspend takes.
Ratis's own timers are unchanged, since they only start elections. Clients already take a leap of the wall clock for sleep.

**Rejected.** The wall clock: a step would end a grantor's wait early. One reading for each turn of a loop: the rest of that turn would have the old time.

**Cost.** One system call a millisecond in each process. A reading takes 27 ns where it took 26, or 31 for 28 under the quick compiler (the best of 300 rounds of 200,000, on a shared core).

**Left.** A hypervisor can stop a guest and hide that from both clocks. Nothing inside the guest can then tell. In the simulation, a broker that is paused so while it is cut off with the holder and a cell wakes with its lease, and that cell plays the holder after the successor:
`HiddenPauseTest.norDoesOneThatIsHidden…`, which is expected to fail.

**Tests.** `BootClockTest`, `LostDiskTest.countsNoVoteThatItAskedForBeforeItsMachineWasSuspended`. No machine was really suspended: the real broker's monotonic clock was stopped by a preloaded library.
