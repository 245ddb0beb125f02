# Changing the store lost what running recordings had shipped

**Found by** a model-run test of the operator's tools.

**How it showed.** A prefix was added, and the recorders were restarted in turn. The final file lacked its first 30 s, which lay in the old place. A share that is mounted late does the same.

**Cause.** A receipt said that all of a recorder's pieces were in the store, and nothing checked that.

**Fix.** A recorder notes on its disk the key of each recording's first piece. It hands nothing in while the store lacks that piece, and `trouble` says what to do.

**Cost.** An empty file and one more read for each recording. A recorder that also gets a new disk cannot tell.

**Test.** `KeptAudioTest.noFileIsMadeInANewStoreUntilTheEarlierPiecesAreThere`.
