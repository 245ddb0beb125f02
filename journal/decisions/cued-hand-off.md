# A cued hand-off

## The problem

A holder who stops at the call leaves 433 ms of silence in one region and up to 687 ms in three, because the barrier waits for frames that nobody is adding to. One who talks on leaves 92 and 312 ms, but cannot know when to stop.
The aim was 150 and 300 ms, with fencing as strict as before.

## Options

| Option | What it would gain | Verdict |
|---|---|---|
| The backend waits, and then grants | Nothing in the relay | The floor changes 0.4 to 0.9 s after the call, so no countdown is right |
| **The notice carries a time, which each broker takes as its first deadline** | The holder talks up to a known moment | Chosen. Any first deadline is safe, since the promise reports it |
| The same, with promises asked for at once | The floor changes on time even if the registry is lost | A scheduled notice cannot be given again. Two planned moves within 5 s would leave the holder no lane, and no grant could withdraw the cue. So promises wait until the last second |
| **The successor is told one round trip early** | Its round trip | Chosen, for every hand-off. Brokers admit exactly what they did, and speakers of 0.3.0 gain too |
| Deadlines are compared by wall clocks, and voice servers hold early frames | An estimated 50 ms plus the last mile | Not built. Fencing would then rest on clocks |

`turns.pml` was extended first. There a cue may lie ahead at any moment, which stands for any clock. It holds over 285,842 states, and finds the planted mistake of moving a promised deadline with the cue.

## What each gained

All figures are the worst silence in the simulation, in ms.

| | Before | Told early |
|---|---|---|
| The uncued hand-off of `final.toml`, with 120 listeners and six turns: seeds 2027, 1, 2, 3 | 318, 255, 281, 280 | 265, 245, 246, 226 |
| The same with three speakers in different regions, who talk on, and listeners 10 ms away | 238, 274, 254, 254 | 251, 250, 191, 191 |

With a cue, and a holder who stops at it, `CuedHandoffTest` tries 27 placements of the registry, the brokers and the successor in three regions 40 to 150 ms apart. The silence is 75 to 270 ms, and 185 in the middle.
What is left is the round trip between the registry and the nearer broker, the way from that broker to the cell, and 60 ms of margins. So the goals of 60 and 150 ms are missed.
A holder who stops at an uncued call still leaves 582 ms across regions.
