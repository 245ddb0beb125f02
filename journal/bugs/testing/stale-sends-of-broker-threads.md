# The demo failed P9, though no audio went to the dead

`./stagecast demo` failed ten times of ten from the release archive, with `stale_send_s` at 10 to 14 against a limit of 10. CI did not run the demo, and the simulation of the same scenario passed with 3.3.

## The cause

A drill cannot look into a sealed datagram. It took a datagram for audio if the role's counter of frame datagrams had risen since the last one.
Since a broker forwards on several threads, they all raise that one counter. So the hub's next message to another broker counted as audio, and it goes on calling a dead one. The forwarding threads' own sends were not reported at all.
The simulation gives a broker one thread unless told otherwise, which hid it.

## The fix

A sender now tells its own thread's `Env` that frames come next, and a role's threads report together. The demo then measured 3.4 s.
`StaleSendTest` has a dead bridge, which must be seen to get audio until its lease ends, and a dead broker, which must get none. Before the fix, four threads gave 12.2 s for the broker.
CI now runs the demo, in the `rehearsal` suite.

Every `stale_send_s` of a real run in which a broker with several threads lost a peer is suspect, such as the 19.9 s in [a fifth of the night](../../measurements/failed/night-at-a-fifth.json.gz).
