# A step of `keys rotate-cluster` that failed was recorded

**Found by** a model-run test of the operator's tools.

**How it showed.** `add` failed on a typo in `cluster.toml`. Once that was mended, `add` said that the next step was `use`, and `use` that no node had the last.

**Cause.** The step was recorded before the cluster file was read.

**Fix.** Each command first issues the keys of the history as it is, which meets such mistakes, and finishes a step that was interrupted.

**Cost.** The files are written twice.

**Test.** `KeysCommandTest.aStepThatFailsIsNotRecorded`.
