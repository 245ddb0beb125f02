# Requests that are costly to parse stalled WebSocket listeners

**Found by** a model-run flood of the budget for unfinished requests, on real processes.

**How it showed.** Two processes with no token sent bodies in chunks of one byte. The node lived, but its seated WebSocket listeners heard nothing for 16 s, and were closed as silent.

**Cause.** The threads that write audio also parse requests, and parsed all that was ready before they looked at their tasks. Limiting a pass to 64 reads of 16 KiB was not enough, since such a read took tens of milliseconds.

**Fix.** A thread parses in `Slices` of 5 ms. A read that finds none left waits at its connection's `Turnstile`, which reads no more meanwhile, and hosts take turns. Reads are 4 KiB. Connections are accepted 256 at a time, since with 16 the kernel's queue stayed full.

**Cost.** Two readings of the clock for each read of a connection without a session, and more reads for a large request; not measured.

**Test.** `SlicesTest`. Under the same flood, on four cores that it shared with the nodes, the longest silence was 0.06 s.
