# Running nodes never found a registry that was restored on other hosts

**Found by** a model-run test of the operator's tools.

**How it showed.** A minute after the restore the deposed speaker was still heard, and grants answered 503.

**Cause.** Nodes dialled the members that their own stale catalog named. The fallback used the cluster file of their start, and went by names.

**Fix.** Nodes follow the cluster file as they run. While no member of their catalog is at work, they also dial the file's members, at the file's addresses.

**Cost.** Each node reads the file every 2 s. The operator must copy it to every host.

**Test.** `EnrolmentTest.aRunningBrokerFindsARegistryThatWasRestoredOnAnotherHost`.
