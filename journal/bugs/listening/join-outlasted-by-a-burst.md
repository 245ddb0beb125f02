# A burst of loss outlasted a join

In seed 8 of `phones-in-tunnels`, one listener of 500 never heard. Its link lost 72 datagrams in a row while it was asking doors.
That scenario counts bursts in datagrams, so a burst lasts longer the less a client sends. The SDK had slowed to two questions a second after 18 s of silence, and the run ended first.

The first 3 s of slowing are as they were, since those protect doors in a rush. The pace then stays at about five questions a second until 19 s, and falls to two a second by 50 s.
The same burst now ends after 13.5 s. A long enough burst still outlasts any pace.

The price is that a crowd which reaches no door sends up to 2.6 times as many questions between 3 and 50 s, though never more than in its first seconds.
