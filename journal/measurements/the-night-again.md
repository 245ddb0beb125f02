# The night on real machines, after the far registry's fixes

## Questions

1. In the simulation, the registry now finishes all of the night's 2,000 hand-offs a second across four regions. Does it on real machines, with hosts of its own? Only the full size puts that load on one group of five.
2. Is a broker that sheds its audio replaced, and are healthy ones left alone, on machines that really lose time?

A rehearsal on nine machines comes first, since the rig's clocks and trunks have changed.
