# A broker holds over on its own lease

This replaces the holdovers that two brokers granted each other, in [silence in a hand-off](silence-in-a-hand-off.md). Figures are from the simulation.

## The problem

`init` puts a broker and a member of the registry on each host. If the leader's host was lost after both promises, the other broker had nobody to ask, and the room was silent until an election was over.

## Options

| Option | Why, or why not |
|---|---|
| Keep the lead off working brokers' hosts | With three hosts, main rooms move to the spare, and no host is free. Not built |
| A first deadline of 2 s, shortened in steps of 100 ms | Fifteen more round trips in each hand-off, and it still bets on the election. Not built |
| Start the successor on the uncommitted countdown | A new leader gives the notice again, and the other broker would bring the holder back. Not built |
| A holdover is a lease that lacks the wait | Chosen. It needs only the lane's voters, as all audio does |

The price is that nobody may start the successor on the wait alone. It takes a word on the other lane's holdovers: from its broker, or from any member that has seen its voters reach the wait.

## What the first version missed

- A leader can tell the other broker of the wait, and be lost with its own broker before any follower has applied it. Nobody can then speak for that lane. So a broker on the leader's machine takes no holdover, and says so before it promises.
- Two brokers have a link in each direction, and a word that came unasked was ignored for coming on the other one. A mutant that survived showed it.
- A member's word costs a frame's life from the voters' reports. That broke the 200 ms of `carriesOnWhenABrokerIsLostBeforeItsPromiseForASecondGrant`. A promise now says how soon a holdover can begin, and the leader adds nothing if the voters were quicker.

## A gain on the side

A broker's word also gives its final deadline. With both deadlines at hand, a broker need not count the wait, which includes the way to the registry and back.
With the registry 150 ms away, a second grant had cost a far listener 560 ms. `staysUnder500MsForAFarListenerWhenAFarRegistryGrantsAgainAsATurnOpens` now passes.

## The cost

A broker that is lost between its promise and its word holds the successor up until its voters have reported. If most of them, or all members, are lost with it, the room is silent until they return. Before, the successor started in that case.

`tools/model/holdover.pml` has 13,167 states and no fenced frame, and finds its ten planted faults.

## What distance still costs

Without wall clocks, a listener knows a deadline only to within the round trips of its path. It must stop that much early, and hears the successor late. With regions 200 ms apart and a listener 200 ms from its server:

| Far from the brokers | Margins and frames | Listener | Cell to broker | Between the brokers | Measured |
|---|---|---|---|---|---|
| The registry | 60 ms | 200 ms | | | 260 ms |
| The registry, the cell, and each other | 60 ms | 200 ms | 200 ms | 100 ms | 560 ms |

So 500 ms is out of reach in the second row, and with the brokers side by side it is still 460 ms. A failover then made it 490 ms, and a burst of loss besides passes the limit. Both have expected failures in `HandoffSilenceTest`.

A planned move still goes by way of the registry, which costs its round trip. If the deposed broker gave its word to its successor, as the two lanes now do, that would go. It needs a link between brokers of one lane, and has not been tried.

Two more bounds follow from the same round trips. These are sums, and nothing was built for them.

- **A failover in a hand-off.** With the brokers side by side, the hand-off leaves 40 ms of the 500. A server that fails unseen then costs the listener at least the 200 ms round trip to its standby, unless the standby sends unasked.
  [Two frames unasked](silence-in-a-hand-off.md) cover that. A burst of 150 ms takes both, and to outlast it takes eight or more for every far listener in every hand-off. Two already broke the standbys' 1%.
- **A lost broker, with the registry 200 ms away.** The survivor needs a member's word on the lost lane. The wait goes to the voters and their reports come back, in up to 200 ms, and the word takes 100 more.
  The member adds 420 ms for a holdover that may have just begun. Only the lost broker's own word could spare that wait. [A later first deadline](../measurements/finals-night.md#asking-for-the-holdover-earlier) was tried, and gave 535 ms.
