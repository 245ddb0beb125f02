# Any member answers, from its own log

A backend should not have to find the leader. Redirects need the leader's public name, which a member behind a load
balancer does not know. Proxying over HTTPS needs members to trust each other's public certificates, and would not exist
in the simulation. Neither was built.

Instead a member sends only the command to the leader, as one datagram with a nonce, again every 200 ms. Every member
applies the log anyway, so when the first one meets its own nonce there it answers from its own state. A read is the same
with an empty command. No answer crosses between members, however long the page, and a change of leader needs no code:
the next repeat goes to the new one. Repeats are harmless because every write has a request id, given or drawn. Refusals
are remembered too, or a repeat could apply a write whose caller had been told no.

Cells report nothing about listeners unasked. Pushing counts would cost the registry a message for each busy room and
cell, and pushing presence one for each join, exactly during a stampede. A call that needs the cells asks them, and a
presence cursor holds one place for each cell. The price is that webhooks carry no presence.
