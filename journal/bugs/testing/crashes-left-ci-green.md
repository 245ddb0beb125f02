# A node could crash, or a suite skip its tests, and CI stayed green

**Found by** a model-run review of the tests and CI, by reading.

**How it showed.** A node that died in the demo made the run void, a void run passed, and the summary printed it as "passed". No test of a whole cluster looked at the exceptions that nodes survive. The suites of the released players measured their gaps and did not judge them. A suite that matched no test passed, and so did one that skipped tests for want of a tool.

**Cause.** A drill filed a node's death among the rig's own troubles, which excuse a run. The summary looked for a word that the demo does not print. Each of the seven harnesses that start nodes would have needed its own check, and only one had any.

**Fix.** A drill's record has a list of crashes beside its troubles: nodes that died unasked, and nodes or clients whose `loop_errors_total` rose. One crash fails the run, however the machine behaved. The summary takes "void" from the exit status. The players' 500 ms is always judged. Every suite must run a test, and in CI may skip only known issues.

The other harnesses got no check of their own. `Suite` runs each suite that has real processes, keeps the standard error of every process below it open, and reads them all at the end. So it also sees logs that a test has deleted, and harnesses that are yet to be written. It does not see a node that something outside kills with SIGKILL, nor one whose standard error is a pipe that its test throws away.

A setting that makes nodes report bugs to a folder would also have worked, and was rejected because it puts code for tests in the product.

**Cost.** None in the product. Simulations and builds now end before the timed suites start, and the tests are compiled once.

**Test.** `SilencesTest.failsARunInWhichANodeCrashedThoughItsClientsLagged`, `ProcessFleetTest` and `SuiteTest`.
