# One lane, two, or three

## The problem

A broker or a bridge that dies may cost 500 ms. The starting design's single broker behind a 3 s heartbeat costs 150 frames. Is it
enough to make the heartbeat fast, or does the second lane have to run all the time? And is a third worth having?

## One lane with fast failover

Built in commit `3ab9525`, which also has the trial (`LaneCountTrial`). It is as quick as we could make it: brokers and
bridges pulse every 20 ms, a lane is dead after 40 ms, and the speaker already feeds both brokers, so failing over is one
subscription and no control node takes part.

Simulation, shipped roles, 80 ms round trip between brokers and everything else. Each fault hits lane A for 10 s. The
figures are the worst of 10 seeds.

| Fault | One lane: frames lost | longest gap | Two lanes: frames lost | longest gap |
|---|---|---|---|---|
| None | 0 | 20 ms | 0 | 20 ms |
| Broker killed | 11 | 340 ms | 0 | 20 ms |
| Bridge killed | 2 | 180 ms | 0 | 20 ms |
| Broker loses 5% | 34 | 180 ms | 0 | 20 ms |
| Broker 600 ms slow | 12 | 340 ms | 0 | 20 ms |

A gap of 20 ms is the frame interval: nothing was heard. One lane keeps the 500 ms promise, but every failure is audible,
since the subscription has to cross the regions twice. About 120 ms of each gap is the voice server holding a hole for a
copy that never comes, which a one-lane design could drop; the frames would still be lost.

The lossy broker is the telling case. It is never dead enough to fail over from, so one lane passes its loss on to every
listener for as long as it lasts.

We expected one lane to halve the traffic between cells. It sent 1.22 copies of each frame against 2.00, because a lane
that was suspected once stays subscribed for a lease. Either way it is a few hundred datagrams a second.

## A third lane

We did not build three whole lanes. The trial feeds the shipped merge from one to three lanes that lose frames
independently, 30 ms apart. Frames lost of a million:

| Loss on each lane | One | Two | Three |
|---|---|---|---|
| 0.1% | 996 | 0 | 0 |
| 1% | 9,974 | 103 | 1 |
| 5% | 49,809 | 2,448 | 125 |

Two lanes meet the 99.9% target until *both* lose about 3%. A third would also cover a second failure in the few seconds
before a spare takes over. It would cost half as much again of the speaker's uplink, which is the one narrow link and the
one where losses are not independent.

## Choice

Two lanes, always on.
