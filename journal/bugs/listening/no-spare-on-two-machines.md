# A listener had no spare, though its cell had a third server

**How it showed.** Seed 3145 of `drill random --failover` had a gap of 1,236 ms at one commit, and passed at later ones.

**Cause.** The cell had two servers on one machine, and one on each of two others. One of the lone servers crashed, and the other became the standby of a listener on the shared machine.
Spares were drawn only from the servers that may be standbys, which are those of other machines. So each pong named none. The listener's server then fell mute, and 1.08 s later its standby vanished, just after the listener had moved there.
With no spare, the listener had to go through a door. The fault is as old as the spare.

**Fix.** If no other machine has a spare, a server of the same machine is named. It costs nothing until it is dialled.

The listener could also ping its standby for a spare as soon as that plays. That was not built: in a cell of two servers it would send the survivor a ping from everybody, at its busiest moment.
So a listener still has no spare for up to 3.5 s after the only third server has restarted.

**Test.** `SpareTest.aThirdServerOnTheSameMachineIsTheSpareIfThereIsNoOther`. Without the fix its gaps are 533, 1,117 and 1,168 ms, at round trips of 20, 120 and 200 ms.
