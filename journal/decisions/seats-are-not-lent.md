# Seats are not lent

## The problem

[For a while](no-cliffs-at-the-door.md) a voice server lent the seats of a crowd that had fallen silent, and ended the latest newcomer whenever an owner came back. A second show then filled a sold-out cell in 1.5 s in place of 7.

A model-run test on real processes broke it. Three servers of 90 seats were full, 180 newcomers waited, and 180 of the seated lost their network for 3 to 4 s.
Afterwards up to 284 heard and were listed, for good. A few owners were seated again and then ended as `OVERLOADED`, while borrowers stayed. 0.5.0 ends with 270.

The simulation shows the same. These are the listeners that the cell lists 10 s after the outage, with lending.

| Seed, round trip | 3 s | 3.5 s | 4 s |
|---|---|---|---|
| 1, 2 ms | **275** | **276** | **274** |
| 2, 2 ms | **271** | 270 | **283** |
| 1, 20 ms | 270 | 270 | 270 |
| 2, 20 ms | 270 | 270 | 270, but **a borrower has an owner's seat** |

The test of lending had one seed, a round trip of 20 ms and outages of up to 3 s, and passed.

## The cause

This is from reading the code, and was not traced. A loan was known only to the server that made it, and was settled only if the owner was heard there. But an owner who has heard nothing for seconds also takes over at its standby and its spare.
The directory judges those by its count of the cell, in which a lent seat is free or is the borrower's. So it refuses a true owner, or admits one more while the count dips. And a reinstated seat counted as admitted, and was never checked.

## Options

| Option | Verdict |
|---|---|
| Take a seat back even if another looks free | Tried before. It cured one case, and the table above is with it |
| Let the directory count loans, and end a borrower when an owner is listed anywhere | One count in one place, but not built. Loans and borrowers would have to survive a change of leader, and be reported again by servers. A newcomer could still be ended, which is a weaker promise |
| End a silent seat at once | An outage of a second would swap a sold-out final's audience for those who wait |
| **Lend nothing** | Chosen. A seat is its listener's until the lease ends, and nobody is ended to make room |

[The patch](seats-are-not-lent.patch) puts lending back.

The rule of 0.5.0 returns: in a rush, as many joins as there are silent seats may ask the directory whether they replace a seat. The check of pings stays. It finds those seats sooner than the count of overdue pings does, and stops the audio of the silent while joins need the time.

## Results

All twelve simulated cases above end with the 270 owners listening, and no newcomer ever hears. `CutOffCrowdTest` keeps four that failed.
On real processes, outages of 3 s both ways and of 3.5 s one way each ended with 270 hearing and listed, all of them owners. Each was run once.

The other five `joins-*.toml` still meet their 2 s.

## What stands in the way of a second show in 2 s

`joins-second-show.toml` takes 7.05 s again, against a target of 2, and is a known issue. When 450 simulated listeners vanish from 450 seats and as many others come, the others hear like this.

| After | 4 s | 5 s | 6 s | 7 s | 8 s | 9 s |
|---|---|---|---|---|---|---|
| Hearing | 0 | 76 | 241 | 383 | 445 | 450 |

That is the lease of 7 s, counted from each listener's last ping, and then a newcomer's rest of up to a second or so. No machine is busy.
A crowd that has left cannot be told from one whose network is down. So a cell cannot seat the next crowd before the leases end, never exceed its seats, and never put anybody out.
Only more knowledge helps: a goodbye, or the backend's word that the first show is over.

## Tests

- `SilentCrowdTest.theNextCrowd…` and the second show's case of `JoinScenariosTest` keep their limits, and are expected to fail. Both passed only with lending. A new case has the next crowd seated once the leases have ended.
- Two assertions on the counter of loans went with it. The test of an outage now demands that no newcomer ever hears, where it demanded that none hears at the end.
- The mutant `overdue-seats` is back, in place of `lent-seats` and `silent-seats`.
