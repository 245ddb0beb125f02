# A pong to a ping that was never sent made a node throw

**Found by** `HostileNodeTest`, when a new topic changed the messages that its seed draws.

**How it showed.** A node threw at each ping, since it could not write a negative number into its answer.

**Cause.** A neighbour's answer named a time of asking that lay in the future. The way of the cluster's clock then came out negative.

**Fix.** Such an answer is ignored, and the way is kept within what can be written and read.

**Cost.** None.

**Test.** `HostileNodeTest.noMessageFromAnotherNodeThrows`.
