# A listeners' host that is starved has stalled

## The problem

Every run of a full cell or more has been void. A throttled listeners' host keeps about 2.3 of its 8 cores, in slices of some tens of milliseconds. Its watchdog threads have priority, and so are seldom 100 ms late, but its clients fall seconds behind.
The last final excused 0.1% of its listener-seconds, and was void for 42 hosts that lagged.

## Options

| Option | Why not, or why |
|---|---|
| More listeners' hosts | With 7,700 on each, one host of 26 still lagged in each of three runs, and a final has no more cores to give |
| Keep the host's cores awake, or pin its threads | [Worse](../measurements/what-stolen-time-is.md) |
| Excuse whatever lag the clients have | The relay can cause that, by sending too much |
| **Count half a second in which half of all the cores' time is stolen as a stall** | The kernel's count decides, whatever the result. CI's watchdog has the same rule for one core |

Readings of 100 ms at either end that had less stolen are left out. Without that, a stall of 300 ms excused 700.
The whole of the rest counts toward the 5% above which a run is void. Order, age, bytes, fencing and records count as always, and a host with nodes is excused nothing.
In three runs from before the rule, 2.4%, 3.4% and 3.6% of the listeners' hosts' seconds had half of their time stolen. So a run can still be void by it.

It is weaker than the rule for late wakings in one way. Only time that a host wants can be stolen, so a relay that sent its listeners far too much would make the rule apply sooner on a slow host. The other hosts would get the same traffic with no excuse.
