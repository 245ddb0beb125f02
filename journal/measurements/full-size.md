# The final and the whole night at full size

## The question

0.4.0 has carried one full cell, and a fifth of a finals night. Only many machines can say whether the registry, the brokers and the doors hold with five or six times as much around them.
Does `final.toml` pass, unchanged, with 1.2 million listeners? And what does `finals-night-hosts.toml` do, with 600,000 beside 50,000 rooms?

The smallest cluster that plays the final is 256 machines of 8 cores, and the night fits on the same ones. The slowest in a short test are left out, and the listeners get the steadiest.

## Neither ran

Two clusters were borrowed at e22e391f, and no listener joined on either. That was our mistake both times, and it cost 440 core-hours.

| Cluster | What happened | Core-hours |
|---|---|---|
| 256 machines of 8 cores | The start times of the final and of the night were set 65 and 55 s ahead. Each command reached the hosts after about 90 s, so they refused the start as past | 277 |
| 200 machines, 1,412 cores, for the night alone | We blamed the copying of the plan, copied it beforehand, and set the start 64 s ahead. The hosts refused it about 100 s later, so copying had not been the cause | 163 |

With 52 machines the same steps took about 10 s. Starting also grows with the cluster: 47 s for 52 machines, and 198 s for 256.
What was left could not pay for either run. **So neither question is answered.** Next time, time an empty command on all hosts first, and set the start that much further ahead.
