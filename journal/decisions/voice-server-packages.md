# Splitting the voice server

**The problem.** One thread does all of a voice server's work, and more cores can help only if listeners can be dealt to threads that share nothing.
But 21 of the 36 classes of `media.voice` formed one dependency cycle, so no part could be moved without the rest.

**What made the cycle.** Five kinds of back-pointer:

| From | To | Now |
|---|---|---|
| A wave and the fan-out | The native seat, for its address, tag key and state | `Wave.Member`, which knows only what sending needs |
| A room | Its seats | `SeatTable` indexes seats by room |
| Tickets and replacements | The seats that they renew or end | `Credentials` knows no seat, and `Seats` watches it |
| A seat | `Seats`, and all of `RemoteListeners` | `Seat.Owner`, and the record `Shared` |
| `Pace` | Constants of `Seats`, `Wave` and `Broadcast` | `Pace` owns them |

The packages now depend one way: `remote` and `local`, then `admission`, `seat`, `credential` and `room`, `delivery`, and `load`. `LaneMerge` is in `media.stream`, where a recorder can use it.
`ArchitectureTest` forbids cycles between these packages, and between their classes too.

**Options.**

| Option | Result |
|---|---|
| Move the files into packages, and leave the pointers | Not built. The packages would depend on each other in circles |
| Make `Member` an interface of the seat | Not built. It saves an object for each session, but leaves `RemoteSeat` with connection, cover and repair in 402 lines |
| Split, and add the threads at once | Put off. With no change of behaviour, the seeded tests could check the split unchanged, and they passed |

**Cost.** One more object for each native session, about 32 bytes by arithmetic. The send loop reads the same flat arrays as before.

**Left for the threads.** A room still owns its `Broadcast`, where each thread will need its own. `Pace` still does three jobs.

## A map of the packages in 0.4.0

| To find | Look in |
|---|---|
| Tests of several roles together | `system-tests`, by subject: `listen`, `speak`, `fencing`, `cells`, `web` and `hostile`. They run in the simulation. Unit tests are beside their code |
| How a drill works | `drill`'s packages, in this order: `scenario` reads the file, `programme` draws what the seed fixes, `rig` starts the cluster, `play` runs the clients, `fault` harms nodes, `record` and `history` keep what clients saw, `judge` decides, and `report` prints |
| The voice server | `media`'s package `voice`. Its parts depend one way: `remote` and `local`, `shard`, `admission`, `seat`, `credential` and `room`, `delivery`, `load` |
| The registry | `control`'s package `registry`. Its parts depend one way: `recovery`, `calls`, `reports`, `drain`, `fencing`, `placement`, `watch`, `log` and `load`, `state` |
| A client and a judge that share no code with the relay | [`conformance/`](../../conformance/README.md) |
| Alert rules and the dashboard | `ops/` |
| Long checks that are run by hand | `tools/`: a deploy under load, the alerts, the comparisons of fan-out and of players, and mutants of the safety mechanisms |
