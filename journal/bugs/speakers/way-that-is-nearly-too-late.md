# A browser caster is unheard for 0.9 s when one host sends nearly too late (open)

**Found by** `drill fuzz --sources`, in one of 800 new seeds. It was not tried on real processes.

**How it showed.** In seed 950148 the holder has a browser's two ways. All that one host sends to the others is delayed by 342 ms, for 3.4 s. Two listeners miss the voice for 918 and 938 ms.

**Cause.** Not traced. The delay is just under a frame's life of 400 ms, so that host's frames may still count as timely at a broker and expire on their way on.

**Fix.** None, so there is no cost.

**Test.** `RandomSchedulesTest.norDoesABrowsersWay…`, expected to fail.
