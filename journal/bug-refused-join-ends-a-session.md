# A join that was refused or given up ended the participant's working session

**Found by** two model-run tests on real processes: one paused a directory's majority, and one dropped a real browser's network for 11 s.

**How it showed.** A second device was refused, and when the directory came back the first was ended as `REPLACED`. A browser's abandoned WHEP request was delivered late, and replaced the session that its retry had made.

**Cause.** Committing a join evicted every lower generation at once. Neither a server nor a client can take back what is on its way to the log.

**Fix.** A join is committed as a bid: listed and durable, beside whatever session the participant has. It replaces that one only when its client has answered the acknowledgement: with its first ping, its DTLS handshake,
or a WebSocket message after the two that it sends unasked. Showing the join's ticket does as well. A bid that is released leaves no bar behind, so a listener who was between seats can still resume. Clients need no change.

**What failed first.** A crowd that dies and rejoins at once was then sent everything twice, and `JamTest` played 39% of its frames. Holding the newcomer's audio back until its ping gave 69%. So it is the earlier native session that waits:
it is sent a `Challenge`, and its audio resumes with any answer, from where it was. That recovers as fast as before.

**Cost.** A session that outlives another join waits a round trip once, or until its next ping if its client ignores `Challenge`. A join of somebody who still has an assignment in the cell takes a second entry in a batch, off the path of its acknowledgement. That is not measured in a stampede. The older device is ended a round trip and a commit later.
The log has a new command, and a snapshot an appended part. Old entries replay as before.

**Tests.** `GivenUpJoinTest`, `WhepReplacementTest`, `SocketReplacementTest`, and `DirectoryTest` for the state.
