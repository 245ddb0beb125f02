# A private address for peers

Nodes called each other at the address that clients use. On AWS a firewall rule that names a security group matches only private addresses, so the usual rule kept a cluster from forming. Autoscaled servers' public addresses cannot be listed beforehand. We know this from the provider's manual, and have run no cloud.

| Option | Why not, or why |
|---|---|
| Use `bind` as the peers' address | A cluster behind NATs at several sites binds addresses that its other sites cannot reach, and would break at the upgrade |
| Try the private address, and fall back to the public one | Two paths for each link, and a wrong firewall would go unnoticed until the other closed too |
| Keep it in the cluster file only | Joined servers are in no file, and they are the ones that need it most |
| An optional IP in the node's catalog entry. **Chosen** | The mesh and Raft each dial in one place. An entry without one has the same bytes as before, so stored records need no migration |

A joined server renews its identity through the API, which such a rule also blocks. It uses the member's private address, unless the member has a DNS name: an operator's own certificate may name no IP, and a cloud's DNS gives private addresses to its own hosts.

A test drops all UDP and Raft traffic between three hosts' public addresses, and an app on a fourth still speaks and hears with a standby.
Calls that a node makes as a client, such as the canary's and a tunnel's to a broker, still go to public addresses. Those ports are open to everybody.
