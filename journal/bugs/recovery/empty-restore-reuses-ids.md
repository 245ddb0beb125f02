# After `records restore --empty`, room ids and grants were issued again

**Found by** a model-run test of the records' tools, on real processes. The option was new, and no release has the bug.

**How it showed.** A listener of the old room resumed in the new one of the same name and id, said that it was listening, and dropped every frame as fenced.

**Cause.** A recovery makes the versions leap, but skipped a catalog that had none, which was then seeded from 1.

**Fix.** The recovery notes its time as a gap in the events, which snapshots keep, and the first catalog begins there.

**Cost.** None.

**Test.** `RegistryStateTest.issuesNoRoomIdOrGrantAgainAfterARestoreToNothing`.
