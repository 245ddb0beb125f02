# The night on real machines, for 0.6.0

## Questions

1. Does the night run at all on real processes? It has never had a verdict. A quarter of its rooms, with the full load on each broker and bridge, needs 250 cores, which one machine lacks.
2. Does the registry keep its leader and its healthy brokers under 50,000 rooms, with no violation, and does the final beside them keep its limits? That load is on one group of five, so only the full size shows it.
