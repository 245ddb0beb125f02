# Refusing what will not fit

All members of the registry ran out of memory together, inside the stated limits: under `up` at about 184,000 rooms, and with 2 GB at 200,000 rooms and 76,500 removals with names of 128 bytes.
Under `up` nothing was logged, since the JVM says its last words on standard output, which went to a closed pipe.

## Where the memory went

The limits counted records, and a record's size varies thirtyfold with its names and its list of cells. Each remembered answer kept a whole room alive, even an ended one.
A snapshot passed through three buffers that doubled, and two plain copies. And brokers, bridges, directories and voice servers hold the same catalog, up to three to a process.

Answers are now kept as bytes, 32 MiB at most, so the registry's history has a worst case that can be set aside. A snapshot is written record by record, and exists twice at most.
These were made together, and their gains were not measured apart.

## Who decides

| Option | Why not, or why |
|---|---|
| A fixed limit in bytes, applied by every member | It must suit the smallest heap, so it wastes a large one, and it would change what an old log means |
| Each member looks at its own free heap | Members would diverge, and a collector's timing would decide answers |
| The member that takes the call refuses before proposing | A first attempt may still be on its way through another member, so a 409 could be followed by the write |
| A limit that is stored in the log and in snapshots | It works, but changes the snapshot's format for every cluster |
| **The leader logs a refusal in the write's place** | Members and retries agree, the leader knows what is in flight, and a cluster that is never full stores nothing new |

Nodes report their capacity up the links that bring the catalog down. Believing every cell would let one cell's word stop new rooms everywhere, against P8. Believing none lets a large registry kill them all.
So the smallest cell is left out, and a bad deploy that shrinks its heaps hurts only itself. A claim counts for no less than 8 MiB, the refusal names the node, and a room's weight includes its longest speaker, so that no hand-off is ever refused.

Setting the worst history aside has a price: a registry with a heap of 512 MiB now stops at about 60,000 rooms, though with short names it could hold more.
[The measurements](../../docs/sizing.md#memory) put a full catalog at 184 to 198 MiB in a role, against a weight of 198.
