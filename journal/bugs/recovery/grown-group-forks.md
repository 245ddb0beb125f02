# One old disk forked a group that had been grown from one member

**Found by** a model-run test of the records' tools, on real processes.

**How it showed.** A registry of one was imaged, grown to three, and given ten rooms. With all stopped, the first member got its image back.
It then led alone, lacked the ten rooms, and acknowledged writes that the others never got.

**Cause.** Ratis elects a member whose log lists it alone, with no vote for the gate to stop. Its new term made the old disk the longest log, and the longest log says who the members are.

**Fix.** If the cluster file lists more, `LoneStart` asks them before Ratis starts. A longer log of the same history that lists this member among others shows that the disk is old, and it is set aside.

**Rejected.** Judging it in the gate, after the start: the election has by then raised the old log's term. Pausing Ratis's elections, which can be asked for only once its timer runs.

**Cost.** While a group of one is being grown, its member does not restart until the newcomers answer or are taken out of the file. It counts each try as a fault, and `records status` shows it as silent.

**With the old cluster file too** it knows nobody to ask. `Solitude` notes where its log stood when it first started alone, which its later elections do not change. A leader, a candidate or a starting member
whose log goes further shows that it is outgrown. It then refuses them, so that its higher term cannot pass for the longest log, and its node stops until it has the present file.

A registry on such an image [takes no write](replaced-registry-returns.md), since the brokers and directories have had a later catalog, and keep that on disk.

**Left.** What a directory acknowledges before another member reaches it is lost. Until then its disk and file are those of a restarted group of one. Its catalog names members that its file lacks,
but so does that of a lone member which has just been restored on a new host, or has replaced the others, and must serve. `anImageWithItsOldClusterFileTakesNoWriteOutOfReach` is expected to fail.

**Tests.** `LostDiskTest.aDiskFromWhenItsMemberWasAloneFoundsNoSecondGroup`, `anImageWithItsOldClusterFileStopsOnceItsGroupReachesIt`.
