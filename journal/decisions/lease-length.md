# The broker's lease is one second

A broker that has gone silent may still be forwarding, and the only way to be sure that it has stopped is to outwait its
lease. A short lease gets the second lane back sooner. A long one rides out loss and distance while the registry is down
and the cells alone renew it.

We set `Timing.BROKER_LEASE_NS` to four values and ran the same simulations (three cells). A broker always asks five times
in a lease's length. Times are medians of 20 seeds; the other rows are medians of 5 and of 3.

| Lease | 250 ms | 500 ms | 1 s | 2 s |
|---|---|---|---|---|
| Both lanes back after a broker is killed | 1,372 ms | 1,573 ms | 2,087 ms | 3,070 ms |
| Hand-off with a paused broker | 1,692 ms | 1,933 ms | 2,447 ms | 3,010 ms |
| Registry down, 30% loss each way at one broker: frames refused in 60 s | 14 | 14 | 18 | 0 |
| Registry down, 300 ms round trip to the bridges: frames refused | all | 0 | 0 | 0 |

The 2 s runs also refused 18 frames in every scenario, with or without loss. We take that to be the wait for the first
lease at start-up, and have left it out. Their hand-off was released by the 2.5 s limit on holding a grant, and its
silence grew to 520 ms.

We expected a longer lease to ride out loss better. Up to 1 s it does not, since what counts is the number of tries in a
lease and that was held at five. Distance is what sets the floor: a lease runs from the asking, so it must outlast a round
trip plus the interval between tries, and 250 ms fails across an ocean.

500 ms would do on these figures, and would save half a second in which a second failure is audible. We kept 1 s for what
the simulation leaves out. A stall of the bridges or a burst of loss of 400 ms would end a 500 ms lease, in both lanes if
they share the cause, and that is heard. The extra half second on one lane is not heard, and is well within the 5 s target.
