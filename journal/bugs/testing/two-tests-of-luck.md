# Two tests of joins passed by their seeds' luck

**Found by** a change elsewhere that moved the simulation's random draws. Run on twelve seeds without that change, one test of `JoinTest` failed on nine and the other on four.

**A slow server collected newcomers.** It offered the doors few seats only after 200 ms in which it had turned somebody away. Fewer then came, so it turned nobody away, offered all its seats, and was buried again: 331 to 353 of 400 newcomers heard within 500 ms.
Now its line stands until no join is being checked, and all 400 hear on each of six seeds. The effect on a real stampede is not measured.

**A listener whose audio was blocked was told that its server was lost.** The SDK went by 700 ms of silence, which also passes between two answered pings. Now it takes a ping with no answer.

**A dead server's claims ended in the middle of its listeners' rejoining.** `RejoinTest.aDeadServersClaims…` failed on one seed of 24. The directory waited only while the claims fell in every round of 250 ms,
and a client loses 350 ms at the dead server's door, so a few in a row made an empty round. It now waits until 500 ms after the last of them. That test then passed on 100 seeds of 100, and `aLullInTheRejoins…` has such a lull whatever the dice.

**Tests.** `JoinTest.doorsSendFewNewcomersToAServerThatHasALine` and `aBlockedNetworkIsNamedAndNeverCalledConnected`, with their limits as they were and with seeds on which they used to fail.
