# A join that was refused or given up ended the participant's working session

**Found by** two model-run tests on real processes: one paused a directory's majority, and one dropped a real browser's network for 11 s.

**How it showed.** A second device was refused, and when the directory came back the first was ended as `REPLACED`. A browser's abandoned WHEP request was delivered late, and replaced the session that its retry had made.

**Cause.** Committing a join evicted every lower generation at once. Neither a server nor a client can take back what is on its way to the log.

**Fix.** A join is committed as a bid: listed and durable, beside whatever session the participant has. It replaces that one only when its client has answered the acknowledgement: with its first ping, its DTLS handshake,
or a WebSocket message after the two that it sends unasked. Showing the join's ticket does as well. A bid that is released leaves no bar behind, so a listener who was between seats can still resume. Clients need no change.

**What failed first.** A crowd that dies and rejoins at once was then sent everything twice, and `JamTest` played 39% of its frames. Holding the newcomer's audio back until its ping gave 69%. So it is the earlier native session that waits:
it is sent a `Challenge`, and its audio resumes with any answer, from where it was. That recovers as fast as before.

**Cost.** A session that outlives another join waits a round trip once, or until its next ping if its client ignores `Challenge`. A join of somebody who still has an assignment in the cell takes a second entry in a batch, off the path of its acknowledgement. The older device is ended a round trip and a commit later.
The log has a new command, and a snapshot an appended part. Old entries replay as before.

`bench directory` has 200,000 join, and then all join again while their old seats are still held. These are three runs each of e8a1bd69 and aaf755f9, in turns, on an idle machine of 32 cores.
They measure all of that build's changes to the directory together. The second entry is the likely cause, since the rejoins' log entries rose from about 287 to 448.

| Seconds | Before | After |
|---|---|---|
| First joins | 1.8 to 2.4 | 2.2 to 2.6 |
| Rejoins | 2.0 to 3.5 | **5.9 to 6.7** |
| Rejoins, with the leader killed | 2.4 to 2.6 | **5.7 to 6.4** |

One more run, on eight cores that it shared with browsers and a build, took 46 s for the rejoins. The benchmark at first never finished them, since its joins were not taken up.

In three more pairs, with f71ba787, a voice server's costs were lost in the host's noise: 4.0 to 4.3 us a delivery against 3.4 to 5.2 (`bench fanout --listeners 2000 --standbys`),
and 439 to 620 us a first join against 446 to 589 (`bench joins`, the third of three steps at 1,250 a second).

Once a rejoin was applied without streams or a tree of the contested, three more pairs were run on an idle machine, of e8a1bd69 and 36061e2c.
First joins took 1.7 to 1.9 s against 2.0 to 2.2, rejoins 1.8 to 2.5 against **3.2 to 3.7**, and those with the leader killed 2.0 to 2.3 against 3.1 to 3.5.

**Tests.** `GivenUpJoinTest`, `WhepReplacementTest`, `SocketReplacementTest`, and `DirectoryTest` for the state.

## The rejoin's cost

**Cause.** The second entry was the smaller part. A bid puts every rejoin through code that was written for the rare seat with several claims: streams to list the claimants, five times a rejoin, and a sorted map of the contested seats.
On a starved machine a commit then took longer than a join's 3 s, so that the work went into joins which were refused and made again. That is our reading of the 46 s, which five busy cores repeated, with a stall of 3.8 s.

**Fix.** Claims are gone through by index, the map is a hash map that only contested seats touch, and the release of a seat that was already taken changes nothing. The log and its meaning are as they were.

| Applying 200,000 rejoins on one thread, on a busy machine, three rounds | CPU | Allocated |
|---|---|---|
| Before | 3.6 to 4.1 s | 1,858 MB |
| After | 1.0 to 1.3 s | 265 MB |

In one pair of runs of `bench directory` on crowded cores, the leader's thread took 16.5 s of CPU for the rejoins against 0.2.0's 18.7, and a follower's 5 to 6 against 10 to 12. Wall times there ranged from 11 to 40 s, and 0.2.0's from 19 to 58, so they show nothing.

**Considered.** Settling a join at once where nobody holds the seat would let a refused one bar a listener who is between seats, and the old seats of a stampede are still held.
