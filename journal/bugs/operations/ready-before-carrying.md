# A restarted broker was ready before it carried its lane

**Found by** a model-run test of the operator's tools.

**How it showed.** Restarting the brokers in turn, with the manual's wait between them, lost 18 to 40 frames in 4 of 32 deploys.

**Cause.** A broker was ready once it had the catalog, whether or not its speakers and bridges had come back. And a bridge that dialled it before
that had its subscriptions dropped as unknown rooms, and renewed them up to 1 s later. The same held between voice servers and a bridge.

**Fix.** A subscriber renews as soon as its neighbour has caught up. A broker or bridge that starts while any floor is held is ready 2 s after it
has caught up. That is a time and not a proof: it keeps no list of who should come back, and waiting for every holder would let one absent speaker stop a deploy.

**A second find,** by a model-run test of the clients: with 8,000 speakers, a broker was ready with under half of them, and three deploys of seven cost live rooms 0.6 to 0.9 s.
It was still answering hellos with `BUSY`. Now the 2 s begin afresh whenever it lets a speaker in after turning one away. Refusals alone do not count, so strangers cannot keep it unready.

**Cost.** Such a node is ready 2 s later, or 2 s after its queue of speakers has gone.

**Tests.** `RestartInTurnTest`, and `BusyBrokerTest.aRestartedBrokerIsNotReadyWhileItTurnsSpeakersAway`.
