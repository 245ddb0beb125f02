# The final on real machines, after the fixes for stalls

## Questions

1. One cell now has a verdict, and misses one limit narrowly. Does `final.toml` have one at full size, with its far regions and its lost cell? Are thinning and moves back below those of 0.5.0?
2. Do the push's three rows hold, now that deserted seats and late offers are mended?

Each runs once, on one cluster.
