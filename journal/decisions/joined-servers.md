# A joined server's identity lasts while the catalog lists it

## The problem

Adding 200 voice servers for a final and removing them took about 1,200 commands and 200 tables in `cluster.toml`. Each removal left a row on every node's deny-list for good, and each revocation added 8 characters to the clients' URL.

Four things limit the design. A client of 0.3.0 accepts only a certificate that the cluster key has signed directly, in a format with no dates. Clients' clocks cannot be trusted. Audio must outlive any outage of the registry. And one cell's secrets must open no other cell.

## Who signs

Only the last option was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| An intermediate key for each cell | Clients of 0.3.0 would refuse every joined server |
| One certificate that all of a token's servers share | Clients and nodes tell servers apart by the name in the certificate |
| A token that carries certificates signed in advance | The cluster key stays offline, but 1,000 starts make a token of 86 kB, a crash loop uses it up, and running servers cannot follow a change of the cluster key |
| A token that carries the cluster key, sealed for the registry's members | No file needs copying, but the registry sees the key all the same, and every change of keys needs a new token at every running server |
| **The registry's members get the cluster key with the first join token** | Chosen. A cluster that mints no token is as it was. The theft of a member's host already called for a new cluster key |

The join token is signed by the cluster key and not by the token key, which the application's backend has. The cluster's TLS authority signs nothing for joined servers, since a token's bearer chooses its own address and could name the registry's.

## How an identity ends

A date in the certificate would end audio during a long outage of the registry, and clients could not check it. So the identity is a lease that only the registry can end. Nodes link to a joined server only while the catalog lists it, and the registry drops it when the cell's own bridges have not heard it for 30 s.
The keys are never written to a disk, so a server that has gone leaves nothing for clients to refuse. What remains is the theft of a running server's memory, which needs a new cluster key, as the theft of any voice server's cell key does.

The name is a digest of a secret that the process draws. That proves a renewal with no state at the registry, so a running server does not depend on its token. The catalog gained one optional field, the URL for browsers, and the log one command.

## What was changed on the way

- A server is listed as drained until it says that it is ready. Otherwise 200 servers that are starting would be 200 of a cell's 203 doors, all silent.
- At first any final refusal of a renewal ended the process. One member of a replaced registry could then have stopped every joined server. Now the server ends only if its cell has dropped its links too.
- 200 servers that left at once took over 5 s to be withdrawn, and 36 calls timed out, because the leader let one drain at a time into its log. Forced drains are not judged, so they now pass together.
- After a restore, a cell cut the servers that the backup lacked, and they joined again as drained, which closed their seats. Now each role keeps those that it hears for 30 s, and one that is serving is listed so at once.
- Joined servers never vote as a bridge's seconds, since they may all leave at once.

## Details as of 0.6.0

The manual gives what an operator needs. This is the fuller account.

### Take servers away

Send a voice server SIGTERM, as `kill`, `systemctl stop` and Kubernetes do. You may stop many at once. This works for the servers of `cluster.toml` too, and while the registry is down.

The server refuses newcomers, and asks its listeners to move. Each connects to its next server before it leaves this one, so it loses no frame. The servers that stay must have the CPU for their new listeners.
Servers that leave together spread their moves over about 5 s. If the cell has no free seat after 10 s, those who are left go to another.
The process exits with status 143 as soon as nobody depends on it, which usually takes a few seconds. **It never takes more than 25 s,** so let your supervisor wait 30 s before it kills.

After 20 s the server cuts off whoever is left. That can be a listener for whom no cell has a seat, a stock WHEP player whose two servers are both leaving, or an encoder that comes in through it and, unlike the browser client, does not move. So point encoders at the servers of `cluster.toml`.

### How many servers a cell should have

Every voice server reports two metrics for its cell. Give your autoscaler `max by (cell) (stagecast_cell_joined_servers_wanted)`.

| Metric | Meaning |
|---|---|
| `stagecast_cell_servers_wanted` | The voice servers that would leave the cell five eighths full, and at least three. A server that is short of CPU or bandwidth, or slow, counts as full |
| `stagecast_cell_joined_servers_wanted` | How many of those must be joined servers, beside the running ones of `cluster.toml` |

Act on a rise only once it has lasted 30 s, since a server is busy while it starts. The metrics follow the listeners who are there now. A final's audience arrives faster than machines start, so add its servers beforehand.

### A joined server's identity

A joined server keeps its identity in memory only, and gets a new one each time it starts. The other nodes accept that identity only while the registry lists the server.

| When | What happens |
|---|---|
| It runs | It renews its identity every 5 s, at each member of the registry in turn, which needs no token. That also brings it the latest keys, `jwks.json`, `ca.pem` and `cluster.toml` that any member has. So copy files with their dates, as `rsync -a` does, and `touch` a file that you put back while a member is down |
| It has stopped, or its cell's bridges have not heard it for 30 s | The registry forgets it. There is nothing to revoke, and the clients' URL does not change |
| It was forgotten, but still runs | It joins again with whatever its token file holds by then, or exits if that token is no good |
| The registry is down, or the whole cell is cut off | Nothing expires, so audio and failover go on. No new server can join |
| The registry is restored from a backup, on any hosts | Servers that the backup lacks keep their listeners, and join again. One whose token has expired is shut out after 30 s, so give them a good token before you restore |
| You run `stagecast cluster remove-node NAME` | It is shut out at once, and exits. Where `secrets/` is, the command also revokes it, and prints the new URL for clients |

Clients trust an identity until their URL says that it is revoked. If a token or a running server may be in other hands, follow After a theft.
