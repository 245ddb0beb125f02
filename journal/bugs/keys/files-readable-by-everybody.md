# Backups, join tokens and data were readable by every user

**Found by.** A model-run walk through the manual.

**How it showed.** Under umask 022 they had mode 0644.

**Cause.** They took the default mode, and the manual had the shell write the token.

**Fix.** A new backup has mode 0600. A node closes its data folder to others at each start, and a new folder of records is made private. At first an existing one was closed too, which would have stopped a member whose volume belongs to another user. `keys join-token --out` writes the token with mode 0600, and the manual uses it.

**Cost.** Another user's backup job must be given access.

**Test.** `RunbooksTest.onlyTheOwnerCanReadATokenABackupOrANodesData` and `DurableTest`.
