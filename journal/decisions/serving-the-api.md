# Any member answers, from its own log

A backend should not have to find the leader. Redirects need the leader's public name, which a member behind a load
balancer does not know. Proxying over HTTPS needs members to trust each other's public certificates, and would not exist
in the simulation. Neither was built.

Instead a member sends only the command to the leader, as one datagram with a nonce, again every 200 ms. Every member
applies the log anyway, so when the first one meets its own nonce there it answers from its own state. A read is the same
with an empty command. No answer crosses between members, however long the page, and a change of leader needs no code:
the next repeat goes to the new one. Repeats are harmless because every write has a request id, given or drawn. Refusals
are remembered too, or a repeat could apply a write whose caller had been told no.

The simulation hid one cost. On real processes a call to a follower took 52 ms at the median and 105 ms at p99, whatever
it did. A Ratis follower learns of a commit only with the next entry, and on an idle cluster the next entry was a lease.
Ratis can log the commit index, but that doubles the syncs of every group all the time. So while a follower has callers
waiting, the leader follows the last entry of each burst with an empty one. The same calls then took 7 to 8 ms, though
that run also had more cores.

Listing 100 of 100,000 rooms took 18 ms against 7 ms with 100 rooms: a stream over a `TreeMap`'s tail counts the whole
tail before it starts. An iterator does not.

The Java client at first asked another member every 0.7 s until one answered. In a run with 64 callers on cold, starved
servers a call got no answer in 8 s, and each of those copies needs a TLS handshake of its own. The wait now doubles.

Cells report nothing about listeners unasked. Pushing counts would cost the registry a message for each busy room and
cell, and pushing presence one for each join, exactly during a stampede. A call that needs the cells asks them, and a
presence cursor holds one place for each cell. The price is that webhooks carry no presence.

## A burst against cold members

Doubling the wait was not enough. With five cold nodes and the client on one core, 128 callers opened 45 and 13 rooms in 25 s, where 8 callers opened 943. Each concurrent call takes a connection,
each slow call was copied to the other two members, and a call that timed out took its half-made connection with it. So the members did little but shake hands.

| The client, with 128 callers | Rooms opened in 25 s | Failures in the last 5 s |
|---|---|---|
| As it was | 45, 13 | 26, 74 |
| At most 8 open calls at a member, and one more for each answer | 107, 78 | 86, 40 |
| One more only for a prompt answer; and a call that is still waiting moves to the next member, and is not copied (fb46fda) | 525, 729 | 0, 0 |

I had thought the first step would do. But every member's queue then held the same calls, and a slow answer still earned another handshake. Calls do fail in the first 20 s even now,
since these members cannot serve 128 within 8 s. On three cores neither client failed a call: 14,700 rooms before and 16,600 after, one run each.

## When a drained node exits

Exiting as soon as it is empty would take from the operator the chance to undrain, so it exits at the deadline. The deploy runbook restarts a node while it is drained,
so only a drain that began during the process's life counts. That also makes an older unit's `Restart=always` harmless.
