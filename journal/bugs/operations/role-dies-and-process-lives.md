# A role's thread ended while its process lived

**Found by** a model-run stress test on real processes, and a reading of the code.

**How it showed.** After a shortage of direct memory the voice thread was gone, its listeners heard nothing, and the unit never restarted the node. By the code, a role whose every tick threw was retried for ever, and an exception in one frame dropped the rest of its datagram, which holds other rooms' frames.

**Cause.** `Loop` caught only `RuntimeException`, and told nobody when an `Error` ended it. Each source's port took 92 KiB of direct memory on the voice thread, which only a collection gave back.

**Fix.** A loop reports its end, and the node exits on that. An error in offloaded work or the end of a sender thread ends the loop, and so do 2 s in which every tick of the role throws. A stack overflow counts as an exception, since input can cause one. `Subscriber` passes each frame on by itself, and a WHIP or WHEP request whose opener throws gets 500. Sources' ports share one batch.

A throw while a role acts on a change of the catalog ends the node too, as one in a replicated state does. The node would otherwise vouch for a version whose fence or removal it had not acted on.

**Cost.** None measured. A bug in that path now restarts every node that it is reached in. A role that throws anywhere else still carries on, perhaps half updated: clients reach that code, so ending it would let one datagram stop every node.

**Why that stays.** The state of a role cannot be rolled back, so there are only three answers to a throw, and each was weighed by reading, not by a trial:

- Ending the node. Two throws that a client could reach were found on real processes, [by a padded token](../listening/padded-token-leaks-sockets.md) and [by a frame of no duration](../speakers/frame-of-no-duration.md).
  A frame goes to every voice server that carries its room, so the second would have ended them all at once, and again at each restart.
- Building the role afresh in the same process. That drops its sessions and leases as a restart does, so it has the same fault.
- Ending it only for a throw in a tick. Frames are held and sent in ticks, so a client's input reaches those too.

What a half-update could make unsafe, a record or a fence of the catalog, ends the node already. No input is known that throws, and `loop_errors_total` alerts on the first.

**Test.** `MachineLoopTest`, `RunningNodeTest.failsWhenTheThreadOfARoleEnds` and `.failsWhenARoleHasActedOnOnlyHalfOfAChangeOfTheCatalog`, `HostileSpeakerTest.aBugThatOneFrameReachesCostsTheRestOfItsDatagramNothing`. `HalfUpdatedRoleTest` shows what is left, and is expected to fail.
