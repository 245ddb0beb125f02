# Turning on the chart's autoscaler cut a cell to one pod

**Found by.** It was a known issue. A model's reading of the chart against its tools' sources found the three faults below.

**How it showed.** The Deployment went from its running count to 1.

**Cause.** The chart dropped `replicas`, and Kubernetes takes a missing count for 1.

**Fix.** With the autoscaler on, the chart states the running count, by `lookup`.

The image also gets `curl`, which a cloud's `addressCommand` needs. The upgrade waits with `kubectl rollout status`, since Helm's `--wait` gives up after 300 s. The manual says to raise the socket buffers of a joined server's machine, which a pod may not do. None of these three has been run, as there was no image builder or kubelet.

**Cost.** `helm rollback` brings back an old count, so the manual goes back by an upgrade to the old image.

**Test.** `ChartTest`, against a real API server.
