# Brokers hand retired token keys back to the registry

A registry that was restored on new disks, from a backup older than a key's retirement and with a stale `jwks.json`, accepted that key's admin tokens.
It was seen on real processes, and `RunningNodeTest` reproduced it. The other nodes still refused the key, but deny-lists travelled only away from the registry.

## Options

Only the last was built.

- **Report them as lost removals of participants are reported,** after a node has taken the restored catalog. Nothing says when such a report is complete, so the restore could finish first.
- **Count a broker's word only while the two lists are equal.** A member that knows one key more than the brokers would then acknowledge no write.
- **Carry the keys in the broker's pings,** 16 at a time, and count the broker's word only once the member has them all. A restore waits for every broker's word, and an acknowledgement needs one, so no new wait is needed.
  Alone, this would make every start wait a ping of 200 ms for each 16 keys, so the ping also has a digest, and equal lists are not sent again.

## What was left at first

- A token is checked when its call arrives. A call that reaches the restored member before any broker's keys do is still served.
- Removed nodes are not handed back. The restored catalog lists them again, perhaps as members of the registry itself, and denying them unasked could cost it its majority. The operator removes them again.

## Closing those two

- **Brokers report the whole list,** removed nodes and lifted removals included. The fear for the majority is met by one exception: a member ignores the removal of a node that its own cluster file names as a member, since the operator wrote that file at the restore.
  A node that comes back this way is listed again, but has no link. Removing it unasked was rejected: it may be a directory's member, and then only the operator knows the right steps.
- **A restored member serves no read until a broker has vouched for it.** The API makes one read before it trusts its first token, so this closes writes too.
  A read of its own for that purpose was built first. It was the only operation with no endpoint, and refusing all reads is simpler.
- Waiting for *every* broker gains nothing: `cluster fence` must then be served, and a retired key could end the wait with it.

So the list survives as long as a member or the first broker to answer has kept its disk. Both fixes' tests were seen to fail without them.

## A removed cell that still runs

A restore on real processes, from a backup older than a `remove-cell`, showed a fault of this. The restored catalog lists the cell's nodes, so they took the handed-back removals of each other for those of strangers.
A voice server without a bridge of its own then shut out its bridges, on its disk, and no `add-node` could reach it again. Its `/readyz` said `ok`.

Now a node that the catalog denies adopts no removals, like one that it does not list. The registry publishes bridges' removals last, so a voice server learns of its own first.
Not to publish the removal of a listed node is simpler, but a node on a new disk would then trust it.

## The exact rules in 0.4.0

Brokers hand their lists back to a registry that has lost its own, and a restore does not finish until they have. Until the first broker has done so, the restored registry answers every call with 503.
A broker on a new disk has no list either, so give new hosts the current `jwks.json`. The registry never takes back the removal of a node that its `cluster.toml` names as a member of the registry.
