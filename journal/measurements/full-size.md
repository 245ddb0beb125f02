# The final and the whole night at full size

## The question

0.4.0 has carried one full cell, and a fifth of a finals night. Only many machines can say whether the registry, the brokers and the doors hold with five or six times as much around them.
Does `final.toml` pass, unchanged, with 1.2 million listeners? And what does `finals-night-hosts.toml` do, with 600,000 beside 50,000 rooms?

The smallest cluster that plays the final is 256 machines of 8 cores, and the night fits on the same ones. The slowest in a short test are left out, and the listeners get the steadiest.

## The first cluster, at e22e391f

Nothing ran. Copying each plan's thousands of small files to 256 machines took about 90 s, where 52 machines had taken a few. Both start times had been set 55 to 65 s ahead, so every host refused them as past.
That was our mistake, and it cost 277 core-hours. What was left could pay for the night on fewer machines, but not for the final.
