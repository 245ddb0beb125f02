# Anybody could read a node's metrics

**Found by.** A model-run reading of the docs against the promises.

**How it showed.** With no `metrics_address` and no firewall, `/metrics` gave the internet the rooms' and servers' figures.

**Cause.** It listens on the node's own address, with no login.

**First fix, which left a hole.** It answered only the node's own host and private addresses. A proxy, a NAT or a container's port mapping made any caller look private, and listeners may share the private network.

**Fix.** The caller's address is not looked at. A node serves metrics only at a `metrics_address`, or if it is bound to loopback, as those of `up` are. Elsewhere every caller gets 403 and the key serial,
which `keys rotate-cluster` reads from wherever the secrets are. On real processes, a node on a private address gave a caller on its own host 200 before, and 403 after.

**Not chosen.** Binding loopback would also have broken every load balancer's `/readyz`, and the key commands. A password would be one more secret to issue and replace, sent over plain HTTP.

**Cost.** Prometheus needs `metrics_address` on every node. Until then its scrapes fail, which it shows as nodes that are down. The probes stay open.

**Test.** `HealthTest`.
