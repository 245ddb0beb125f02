# Three commands misled by what they printed

**Found by** a model-run test of the operator's tools.

**How it showed.** `cluster status` gave a lane to nodes with none, and `FED false` to brokers. `cluster found` said only "cannot connect", though it had got through. `records backup backups` made a plain file of that name.

**Cause.** They printed the API's defaults, the last try's failure, and the path as it was given.

**Fix.** The table leaves out what a node's roles lack. A write that ends as unavailable says that it may have been done, and `cluster found` says to run it again. A backup says when it has made a file and no folder. Refusing such a name would break scripts that name a new file, so the manual writes `FOLDER/`, which is refused if it is missing.

**Cost.** None.

**Tests.** `TablesTest.showsNoLaneOrVitalsForANodeThatHasNone`, `MistakesTest.aBackupDoesNotPassOff…` and `MistakesTest.aFoundingThatGetsNoAnswer…`.
