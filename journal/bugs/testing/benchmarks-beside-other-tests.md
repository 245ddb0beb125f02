# The benchmarks' tests depended on their neighbours

**How it showed.** On four cores, beside other work, `bench handoffs` completed none of its 30 hand-offs, and `BenchCommandsTest` took 714 s. It started 13 nodes, and counted three seconds from their first TLS handshake.

**Cause.** The test judges no speed, but each case needs some work to be done in a window of seconds. It shared its cores with three other forks, and with a dozen optimising compilers of its own.

**Fix.** It is a suite of its own, and its nodes use only the quick compiler. On the same four cores it then took 407 s. The two changes were not measured apart.
Hand-offs still took 2.9 s while connections opened, so that case has five seconds to warm up. What each case must print is unchanged.

**Also found, by reading.** AF_XDP's self-test sent probes in the very round in which it failed, and nothing awaited their answers. Had `ShortestPathTest` mended the path just then, it would have taken one for its echo. That round now sends none.

**A wrong guess** was that Mavens which fill one repository side by side trip over each other. Three at once, on an empty one, passed three times of three.
