# Any awake thread runs an overdue turn

## The problem

At full size, 94% of the long gaps were on machines whose hypervisor was stealing time, and even the worst had an idle core.
A hypervisor stops one core at any instruction, and the guest does not move the thread that is on it. A voice server's hub and each of its shards had one thread, so one stopped core silenced a quarter of a server's listeners, or all of them.

## The design

A machine is no longer tied to its thread. A turn takes a `TurnLock`, for which nobody waits, and any thread of the role that is awake runs a turn that is 2 ms overdue.
A turn's datagrams leave after the lock is given up.
