# Requests that are costly to parse held up audio, and kept newcomers out

**Found by** a model-run flood of the budget for unfinished requests, on real processes.

**How it showed.** Two processes with no token sent bodies in chunks of one byte, on four cores that they shared with the nodes. Seated WebSocket listeners waited 0.38 s, and a newcomer from another address got no answer in 10 s, nor for some seconds after the flood. A first run showed 16 s of silence, but that was probably listeners who had never been seated, which it did not check.

**Cause.** The threads that write audio also parse requests, and parsed 64 reads of 16 KiB, each of which could take milliseconds, before they looked at their tasks. They accepted one connection in each such pass, so the kernel's queue stayed full.

**Fix.** A thread parses in `Slices` of 5 ms. A read that finds none left waits at its connection's `Turnstile`, which reads no more meanwhile, and hosts take turns. Reads are 4 KiB, and connections are accepted 64 at a time. Raising Netty's count alone did nothing: it also has to be told not to guess whether more are waiting.

**Cost.** Two readings of the clock for each read of a connection without a session, and more reads for a large request; not measured.

**Test.** `SlicesTest`, and `HttpServerTest.takesAllTheConnectionsThatWaitInOnePass`.
