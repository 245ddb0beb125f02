# A backup began with sound that the main had just played

**Found by** `drill fuzz --sources`, in its first 100 seeds.

**How it showed.** When the brokers' hosts lost each other, a listener heard a frame twice.

**Cause.** The main is heard until the backup's first frame arrives. Only voice servers dropped such an overlap, and only for stages.

**Fix.** `Overlap` is now part of every sequencer, so it covers all speakers, listeners who hear two servers, voices at a mixer, and monitors.

**Cost.** A source whose audio is older than its predecessor's loses the difference at its start.

**Test.** `RandomSchedulesTest.aHolderWithTwoSourcesIsHeardOnceThroughAnyFaultOfOneHost`, with seed 78.
