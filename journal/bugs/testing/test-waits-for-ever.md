# A test could wait for ever, and the build with it

**Found by** continuous integration, which was still running after 90 minutes. Its log did not name the test, so this is the likeliest cause and not a proven one: [a member could also hang as it closed](../operations/stop-hangs.md).

**How it showed.** Under load, `OperatorTest.outlivesAPowerCutInAChangeOfMembers` stood still in 3 of about 35 runs.

**Cause.** The test waited, with no limit, for a member to begin a sync while its list of members had the newcomer. Ratis queues the entry first and changes the list afterwards, so the only sync could come too early.
A command that failed in an election left it waiting too.

**Fix.** The test waits for both, in either order, gives a failed command again, and gives up after 90 s like its neighbours. Its sibling holds the leader's sync until the others have stopped, and copies the disk then.
Both still fail without the fixes that they guard. Any test now fails after 15 minutes and prints its threads, and a module's tests end after 40.

**Tried and failed.** Holding the sync for 300 ms and then cutting the leader off: once in 15 runs the group stayed leaderless. The change had probably got out first, which makes [another stop](../storage/change-only-at-a-leaver.md).

**Cost.** None to the product.
