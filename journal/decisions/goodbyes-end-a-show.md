# Goodbyes end a show, and a token may guess

## The second show

Since [lending was taken out](seats-are-not-lent.md), a crowd waited 7 s for the seats of one that had left mostly in silence. The limit is 2 s.

**No rule can do that for a crowd that says nothing at all.** `SilentCrowdTest` has one case in which all vanish and the next crowd must hear within 2 s, and one in which all lose their network for 3 s and no newcomer may ever hear. For those 2 s the servers receive the same from the old crowd.

But a show that ends is not silent. In `joins-second-show.toml` three in ten say goodbye, and a network that fails lets nobody. So a thread counts goodbyes, which fade over 3 s. If newcomers wait, and there was a goodbye for every ten listeners that the check of pings has found silent, and at least 16, their leases end at once.

**This cannot overbook,** because nothing is lent. The seat ends as it would have after 7 s, and a listener who was only cut off comes back as after any dropout: the directory gives it a seat only if one is free. No newcomer is ever put out.
A wrong verdict needs an outage within seconds of a mass departure from the same server, and costs those listeners their place in a sold-out cell. `aCrowdThatIsWronglyTakenToHaveLeft…` does that, and ends with as many as there are seats.

In the simulation the last of the second show's 15,000 now hears after 1.71 s, where it took 7.05. Seeds 7 and 23, which nothing was tuned to, gave 1.71 and 1.74 s. It was not run on real processes.

Listeners who move to another server say goodbye too. So an outage during a drain of a sold-out cell can be misjudged in the same way.

## A rejoin by token alone

An app that restarts with only a token waited like a newcomer in a sold-out cell that held its seat, and lost that seat when the lease ended.

| Option | Verdict |
|---|---|
| Name the participant in the question to the door | It is in the clear and needs no token, so anybody could ask who is listening |
| Let full servers open every hello | Each retry of each waiting newcomer would cost a key exchange and a signature |
| Open as many as there are silent seats | A lone seat is not known to be silent for 3.5 s, and a waiting crowd would take every turn |
| **A client asks each full cell once, in its first 7 s** | Chosen. Those who wait have had their turn, so a fresh app finds the way free |

A door grants 100 such guesses a second, which bounds their cost at about 4% of a core. With 0 and with 200 others waiting, the app now hears within 500 ms.
In the first seconds of a larger rush it competes with the newcomers' guesses. Released apps and browsers do not guess, and still wait.

A join that may only replace a seat used to be listed and committed, and then given up by its server. Meanwhile it filled the directory's count, which can refuse a join that has a free seat. `FullCellTest` once had 599 of 600 free seats filled in time, and by the code that is why. The directory now refuses such a join itself, with no commit.

On the way, a changed random stream showed that a receipt was lost when a door named itself, since its offer came from a probe without that flag. The join then waited 2 s. A client with a receipt no longer sends such a question.
