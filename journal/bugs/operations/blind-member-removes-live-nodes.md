# A member of the registry that was cut off removed a live room's only server

**Found by** a model-run test of the core, on real processes.

**How it showed.** `remove-node` got 409 at the leader, and 200 at a follower that was cut from the brokers and directories. No newcomer could join afterwards. One cut link did the same for a cell's only directory member.

**Cause.** The member that takes a call judges it, and it took a node that it did not hear for dead. The simulation showed the same for a cell's last bridge. A broker was never judged so.

**Fix.** A node counts as dead only if every broker that may carry audio is heard, and misses it (`Rolls.mayBeFed`). A member that hears none of a cell's directory removes none of it while the cell may have a working server. In doubt it answers 503.

**Tried and undone.** A drained server passes for empty while its directory is silent, though a speaker may be on air through it. Refusing its removal while any floor was held
kept a drained cell that was cut off with a broker from being removed, and `BarrierTest.stillBlocksTheVoters…` failed. The refusal also protected nobody, since that speaker needs only the brokers:
on real processes, an RTP caster was heard on in another cell for the 35 s that were watched, with a longest gap of 31 ms after `remove-node` and 44 ms after `remove-cell` (one run each).

At first a drain went by the same rule. A test of the fix found that a dead cell then counted as full while any broker was missed, so its drain got 409. For a drain, one broker's word now does.

**Cost.** While a member misses a broker that has not been deposed, it removes none of a dead cell's servers, unless they are drained. A cell whose whole directory is dead must be drained, or have a new member running, before the old ones are removed.

**Tests.** `DrainRefusalTest.takesNoCellsLastNodeForDead…`, `removesNoRunningServerOfASilentCell…`, and `removesTheNodesOfADeadCellThoughABrokerDiedWithIt` and `drainsADeadCellAtAMember…` for the other side.
