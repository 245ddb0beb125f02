# Reading a cluster of 10,000 nodes held a member for seconds

**Found by** a model-run stress test.

**How it showed.** `GET /v1/cluster` took about 4 s, and a write waited behind it.

**Cause.** For each server of a cell whose directory was silent, `ClusterView` went through all nodes to find that cell's bridges.

**Fix.** It finds the cells with a bridge, and each cell's servers, once.

**Cost.** None.

**Test.** `CellSurveyTest.describesAClusterWithWork…`. It counts bytes allocated, not time: with four times the nodes, the old code took nine times as many.
