# Cells and finals on real machines, for 0.6.0

## Questions

1. Does a full cell still thin listeners whose links are not full? [The last run](first-runs-of-the-meeting.md) did, and the simulation had not shown it, so only real machines can say that the fix holds. One cell is the smallest run with the final's load on each host.
2. Does a cell with a fifth of its listeners in browsers pass a server's death and a rejoin? 40,000 real handshakes need more cores than one machine has.
3. Do `final.toml` and `push.toml` pass at full size, and where does their time go? We first meant to wait until one cell passes. It did not, but one cell has no far regions, no lost cell and no push, and what those show may change the nodes' protocol, which is about to be frozen. So each runs once.

Each build is first rehearsed on nine machines of 2 cores.
