# A large simulation runs on islands

## The problem

`finals-night-full.toml` reached second 5 of 18 after 37 minutes on one thread. Its profile was flat and mostly cache misses: 14% in checking signatures, 11% in the one queue of events, and the rest spread over the roles.

## Options

| Option | Gain | Verdict |
|---|---|---|
| Native curves, and one check of each signed time for all speakers of a process | Signatures fell from 14% to 5% of the opening | Taken |
| A quicker queue | At most 11% | Not built |
| No cryptography, or fewer frames | Perhaps a fifth | It would no longer be the shipped code, or the scenario |
| **Several worlds, in steps of the least delay** | The number of cores | Chosen |

Each node is an island, except that a replica group shares one, and the clients are dealt over 64 more. No datagram can arrive within the step in which it was sent, so islands need no locks.
The number of islands does not depend on the machine, so neither does the run. Smaller scenarios keep one world, and their seeds give the runs that they gave.

## What failed

- With steps of 0.1 ms, a fifth of the CPU time went into waking threads. Datagrams between islands now take 0.5 ms.
- The common fork-join pool clears its threads' local variables, so ciphers were built again and again. The islands have threads of their own.
- At idle priority on a busy machine it got only 0.6 to 2.4 cores, since each step waits for its slowest thread.

A throttle is one queue for all clients, so a scenario with one stays on one thread. Stages' mixers have no island, and no scenario has a stage yet.
