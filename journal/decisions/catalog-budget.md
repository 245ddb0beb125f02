# The operator sets the catalog's budget

**The problem.** Every node reported its memory up the catalog's links, and the registry refused rooms past the least. One cell's bad deploy could then have stopped rooms in all cells, so the smallest cell was left out, and could run out of memory. A simulated test showed the catalog passing that cell's limit.

**The choice.** `catalog_mib` in the cluster file is the limit, and a node that cannot hold it does not start. No cell's word is needed, so the reports are gone. A directory's assignments get what the budget leaves.

| Option, all argued | Why not |
|---|---|
| Keep the budget in the catalog, and change it by the API | One call could make every node with a small heap exit in the middle of a show |
| A default of 64 MiB | A registry would need 640 MiB, and one on a host of 2 GiB would not start after an upgrade. At 32 it needs 512 |
| The same default for development | Rigs run nodes of several roles in 256 MiB. With no budget set, the leader goes by its own heap there |

**The file must state it.** At first a file without the key got 32 MiB, so a cluster that had held 200,000 rooms would have passed its upgrade and refused rooms in its next show. The catalog's size at the upgrade says nothing, since that is between shows,
and going by the leader's heap lets smaller nodes run out of memory. So `init` writes the key, and `keys issue` asks for it.

**Cost.** Every upgraded cluster must add one line. Nodes read it when they start, so a registry that is restarted first with a larger budget can outgrow nodes that have not been; the manual gives the order.
