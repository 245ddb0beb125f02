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
