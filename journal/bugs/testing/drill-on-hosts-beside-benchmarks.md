# The drill on two hosts was void beside the benchmarks' tests

**How it showed.** `DrillOnHostsTest` was void in three full runs of three, one of them on an idle machine. Its simulated clients fell 200 to 500 ms behind.

**Cause.** Four real-time tests share eight cores. The benchmarks' test beside it had gained six cases that each start a cluster. In the idle run, bridges and the registry were late too, so the cores were short.
Alone on eight cores it passed twice of twice. Which neighbour took the cores was not traced.

**Fix.** It runs after the other real-time tests, with their cores to itself. Its scenario and limits are unchanged. The full run takes two minutes longer.
