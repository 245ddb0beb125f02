# The final and the whole night at full size

## The question

0.4.0 has carried one full cell, and a fifth of a finals night. Only many machines can say whether the registry, the brokers and the doors hold with five or six times as much around them.
Does `final.toml` pass, unchanged, with 1.2 million listeners? And what does `finals-night-hosts.toml` do, with 600,000 beside 50,000 rooms?

The smallest cluster that plays the final is 256 machines of 8 cores, and the night fits on the same ones. The slowest in a short test are left out, and the listeners get the steadiest.
