# The watch for crashes failed a suite over its own test

**Found by** a full run of CI in which every real-time test had passed.

**How it showed.** `CRASH in .../node.log: core-1 cannot go on: a thread ended`. No node had written that.

**Cause.** `SuiteTest` has a shell write a node's last words, to see that they are noticed. That shell is also a descendant of the suite that runs the test, whose watcher looks once a second and sometimes found it. Run by itself under a watcher, the class failed so in three runs of five.

**Fix.** The test empties the log once its own watcher has read it. Its assertions are the same. None of five runs failed then.

**Rejected.** Marking those lines as planted, since the inner watcher would then pass them over too.

**Cost.** None.

**Test.** `SuiteTest` itself, under `./stagecast test real-time`.
