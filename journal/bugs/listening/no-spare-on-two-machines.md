# A listener had no spare, though its cell had a third server

**How it showed.** Seed 3145 of `drill random --failover` had a gap of 1,236 ms at one commit, and passed at later ones.

**Cause.** The cell had two servers on one machine, and one on each of two others. One of the lone servers crashed, and the other became the standby of a listener on the shared machine.
Spares were drawn only from the servers that may be standbys, which are those of other machines. So each pong named none. The listener's server then fell mute, and 1.08 s later its standby vanished, just after the listener had moved there.
With no spare, the listener had to go through a door. The fault is as old as the spare.

**Fix.** If no other machine has a spare, a server of the same machine is named. It costs nothing until it is dialled.

**A second cause.** With that fix on the failing commit, the same seed gave another listener 1,191 ms. It had just made its spare its standby, and its server fell mute before it could name another.
A standby that plays names a spare in its pong, but no ping fell due in the 600 ms for which this one played. Now a listener whose spare is used up pings its standby as soon as that starts to play.
One that was never named a spare does not, or the survivor of a cell of two would get a ping from everybody at its busiest moment. With both fixes the seed's worst gap on that commit is 428 ms.

**Tests.** Without its fix, `SpareTest.aThirdServerOnTheSameMachineIsTheSpareIfThereIsNoOther` has gaps of 533, 1,117 and 1,168 ms, at round trips of 20, 120 and 200 ms.
`aListenerWhoseSpareHasBecomeItsStandbyGetsAnotherWhileItIsCovered` has one of 740 ms at 120 ms.
