# A client without UDP could be slow to return after a change of network

**How it showed.** `AnyNetworkTest` once had 1.1 s of silence where 500 ms is its limit. Its test of a new network without UDP had 440 to 1,240 ms in 16 runs, against a limit of 1,500.

**Found by** printing each datagram and each tunnel's opening for two seconds after the change, with the cluster and the phone on two cores.

| Cause | What it cost | Fix |
|---|---|---|
| A tunnel that had been opening for 250 ms was closed once any other had opened, and begun again at that one's gateway. A listener's is then passed back to the first, which is two more handshakes | 300 ms and more in the trace. Every handshake is that slow at a round trip of 100 ms | Both tries go on, and the first to open is kept. `SlowGatewayTest` |
| If the last answer on the old network was a door's, a speaker did not count its brokers' silence against the new one. It began to count when it asked a door again | 600 ms, in at least 2 runs of the 16 | Until something has answered on a network, every question counts. `ReachabilityTest.alsoWhenTheLastAnswer…` |
| The cores were taken. Handshakes give way to audio on purpose | 0 to 150 ms of silence in 24 changes, and up to 770 ms while a build shared the cores | These tests run alone |

**A wrong guess** was the wait of 500 ms before a closed tunnel is opened again. The traces that were read did not show it.

**Not chosen.** Giving up only on a gateway that has not accepted the connection is simpler, but the kernel of a paused one accepts it.

**Left.** A JVM's first TLS handshake takes 250 to 750 ms on two cores, most likely to load classes. The run with 1.1 s left no trace, so its own cause is inferred.
