# `init` put both of a cell's lanes on one host

**Found by** a model-run test of the core, on six hosts in network namespaces.

**How it showed.** With two cells on six hosts, losing the second host, or deploying to it by the manual, left a cell with no lane. Its listeners had a gap of 2.9 s, and a room that was assigned to it stayed silent.

**Cause.** Brokers went to the first hosts, in alternating lanes, and each cell's first host got its bridge of lane A. With several cells on shared hosts, the second host had both that bridge and lane B's only broker.

**Fix.** A broker goes to the first free host that has no bridge of the other lane. The same loss then cost 74 ms.

A file that is edited by hand could do the same, so `keys issue` refuses one in which a machine's loss takes both lanes from voice servers elsewhere. Nodes still start with it, or an upgrade would stop them.

**Cost.** A cluster that was laid out before keeps its layout, and needs `keys issue --force` until it is mended. The changelog has the step.

**Tests.** `HostPlanTest.noHostIsOnBothLanes`, `KeysCommandTest.issuesNoKeysForAFileWithBothLanesOnOneMachineUnlessForced`.
