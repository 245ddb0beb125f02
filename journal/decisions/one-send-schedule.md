# One send schedule for three transports

## The problem

Bundling, beacons and standby playback were written three times: for native listeners, for WebSockets (slots and timers on each HTTP thread), and for WHEP (a packer with timers in each cohort, and a queue of its own).
The copies had drifted apart. Only native listeners had their bundles cut short at a hand-off. A WHEP player was never thinned, so an overloaded server sent it audio up to 375 ms late.
Each cohort and each HTTP thread also kept its own copy of the room's frames.

## Options

| Option | Verdict |
|---|---|
| The same schedule class on each HTTP thread, fed with frames, absences and the pace by mail | Not built. It needs a timer, a backlog and a copy of the controller's state on each thread |
| One schedule on the voice server's own thread, which hands each wave's work to the thread that must do it | Kept. The schedule's cost is for each wave of 128, not for each listener |
| Every transport cuts bundles at fixed sequences, as WHEP does | Not built. Native waves that a stall has bunched would then have no way to come apart |
| Every transport cuts by count | Wrong for WHEP: an owner and its standby [must cut alike](webrtc-packing.md#where-packets-end) |

## The design

`Schedule` decides which frames a `Wave` gets, and when. A transport supplies a subclass that sends, and a `Tempo` that says how many frames it may bundle.

A wave whose work is done on another thread is *away* until that thread has finished. Its frames pile up meanwhile, and leave together when it is back.
So a slow thread's queue holds one task for each wave at most, and it catches up by sending larger bundles. That one rule replaced the WebSockets' queue of 160 frames and the cohorts' queue of runs.

A cohort's mark now moves only when its packets have left, so a standby never skips a frame that a stalled thread was still holding.

## What went wrong

The first version sent WHEP's audio from the native port. Only the one test that looked at the packets' source noticed, since the simulated player takes packets from any address.
