# In a cluster of one cell, losing one host froze the floor

**Found by** a reading of the design. It was a documented limit, and a model-run test showed it on real processes.

**How it showed.** With a lane's broker and bridge both dead, a grant stayed pending for good. One host often has both.

**Cause.** The bridge was the lane's only voter, so the two could have been carrying on together behind a cut. No wait could rule that out.

**Fix.** The leader gives a lone bridge two seconds, voice servers on two other machines. A lease takes the bridge and either second, so both
seconds can block it without the bridge. The bridge passes requests and votes between the brokers and its seconds.

**Tried first.** Any two of the three, as with cells. That let a restarted bridge catch up without the registry, but losing two voice servers for good, as in a
reshuffle, then froze the floor: a worse fault than the one it mended. `handsOffInOneCellThatHasLostBothOfABridgesSeconds` shows it.

**Rejected, and not built.** The other lane's bridge as a voter has no link to this lane's brokers. Taking an operator's removal as
proof of death would let a host that is only cut off play a fenced speaker.

**Still open.** A cell on one or two machines has no seconds. With two, the survivor cannot tell a dead peer from a cut, so either its
audio or the hand-off must wait for the other, and we keep the audio.
Taking a lone voter for dead after 10 s of silence was tried. The test passes, and when the host is only cut off, its listeners play 297 fenced frames.

**Cost.** A new log command and a longer catalog entry for the cell, which older builds cannot read. With the registry down, a lane needs one of its seconds as well as its bridge, so it
falls silent while both are dead then, which it did not before.
With the bridge and a second both down, hand-offs wait, where the broker's word used to do. Not measured on real servers.

**Tests.** `VotersTest.handsOffInOneCellThatHasLostAHostWithALanesBrokerAndBridge`, `endsTheLeaseOfSuchAHostWhenItIsOnlyCutOff`, and
for what is open `handsOffInOneCellOfTwoMachinesThatHasLostALanesBrokerAndBridge`.
