# CI accepted a void demo, whatever had voided it

**Found by** a model-run review of the tests.

**How it showed.** By reading. A demo whose cluster was never founded, or whose fault missed, is void, and so did not fail CI.

**Cause.** The runner looked only at the exit status, which does not say why a run is void.

**Fix.** The suite fails unless the demo says that its simulated clients were held up.

**Cost.** None.

**Test.** None: it is a rule of the test runner.
