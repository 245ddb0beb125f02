# SIGTERM drains a voice server without the registry

## The problem

SIGTERM ended a voice server at once. Its listeners failed over, and those whose standby was stopped with it had to find a third server. Supervisors and autoscalers know no other way to stop a process.

## Options

| Option | Result |
|---|---|
| The server asks the registry for an ordinary drain | Not built. It fails while the registry is down, a server of the cluster file has no credential for it, and the drain would outlive a restart |
| **The server's pings tell its cell, whose catalogs then show it as draining** | Chosen. Placement, standbys and WebRTC hand-overs already read that field, so none of them changed. It costs one byte in each ping between voice servers |

A joined server also tells the registry if it can, so that other cells' doors stop naming it.

The process ends when it has no listener, stands by for none, and has no speaker on air. Waiting for its standbys is what protects a listener whose two servers leave together. It also ends after a second without a feed, so that stopping a whole cluster does not wait for the deadline.

## Figures

In the simulation (`LeavingTest`), with no frame lost and no gap of 100 ms:

| Case | The last server ends after |
|---|---|
| 20 of 23 servers at once, 400 listeners | 1.2 s |
| The same, 30 ms apart | 1.8 s |

A trial of ten seeds, in which every server also stood still for up to 200 ms half of the time, lost no frame either.

## What failed

When the servers that stayed had 60 seats for 400 listeners, 165 listeners were still on the leaving servers at the deadline, beside an empty cell. An operator's drain had the same fault. Now whoever is left at half time is asked to change cells, and all had gone 2 s later.
Asking at once was rejected: if the other cells are full too, the reserve of the listener's own cell is its only place.
