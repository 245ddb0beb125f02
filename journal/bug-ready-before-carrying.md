# A restarted broker was ready before it carried its lane

**Found by** a model-run test of the operator's tools.

**How it showed.** Restarting the brokers in turn, with the manual's wait between them, lost 18 to 40 frames in 4 of 32 deploys.

**Cause.** A broker was ready once it had the catalog, whether or not its speakers and bridges had come back. And a bridge that dialled it before
that had its subscriptions dropped as unknown rooms, and renewed them up to 1 s later. The same held between voice servers and a bridge.

**Fix.** A subscriber renews as soon as its neighbour has caught up. A broker or bridge that starts while any floor is held is ready 2 s after it
has caught up. That is a time and not a proof: it keeps no list of who should come back, and waiting for every holder would let one absent speaker stop a deploy.

**Cost.** Such a node is ready 2 s later.

**Test.** `RestartInTurnTest`.
