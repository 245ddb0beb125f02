# Anybody could read a node's metrics

**Found by.** A model-run reading of the docs against the promises.

**How it showed.** With no `metrics_address` and no firewall, `/metrics` gave the internet the rooms' and servers' figures.

**Cause.** It listens on the node's own address, with no login.

**Fix.** Without `metrics_address` it answers only the node's own host and private addresses. Others get 403 and the key serial, which `keys rotate-cluster` reads from wherever the secrets are.
Binding loopback was not chosen: it would have broken every Prometheus, every load balancer's `/readyz` and the key commands.

**Cost.** A Prometheus that comes from a public address needs `metrics_address`. The probes stay open, and a proxy that forwards the port from a private address passes for a private caller.

**Test.** `HealthTest`. `ClusterFileTest.keepsMetricsOffThePublicAddressByDefault` shows what is left, and is expected to fail.
