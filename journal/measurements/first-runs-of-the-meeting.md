# The first runs of `drill meet`

## Questions

1. Does `drill meet` start, play and judge shows on separate machines, with their own clocks and a real network? It has only run on loopback. Nine machines of 2 cores answer that.
2. Do the changes for slow links, slow threads and slow machines help on machines whose time is really stolen? The replay on one machine stops threads as we think a hypervisor does, and cannot check that model. One full cell is the smallest run with the final's load on each host.
