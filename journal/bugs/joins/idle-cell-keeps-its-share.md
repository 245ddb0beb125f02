# A cell that was taken for dead can fill its old share

**Found by** a trace of the simulation, while [a cap's settlement](cap-exceeded-after-an-election.md) was being mended.

**How it shows.** A cell is cut from the registry and from both brokers for over 10 s, and its share of a room goes to another cell. Its audio returns, but the registry does not. It then seats newcomers in its old share, and the room is over its cap until the cell has been back with the registry for 10 s.

**Cause.** A cell that has neither the registry nor a feed gives up its shares. But a server with no listeners asks for no room, and so says that it is fed. One such server is enough.

**Fix.** None has been tried. Counting only servers that have a room would cost every idle cell its shares whenever the registry is away. The bridges know whether they hear a broker, and would have to tell the directory.

**Cost.** None, since nothing was changed.

**Test.** `CapThroughFaultsTest.anIdleCellThatWasTakenForDead…` is expected to fail.

**Since then,** [quotas with one owner](../../decisions/one-owner-for-a-cap.md) have replaced the shares. That ended the cases that were left open here, and their tests pass.
