# A client whose answers all came a second late never got in

**Found by** [the final at full size](../../measurements/cells-and-finals-of-0.6.0.md), in which 265 joins were neither seated nor refused for 10 s. The report names five. All were on one listeners' host, while the worst host's clients read their datagrams 0.5 to 1.2 s late.
No client waited over 0.45 s for its turn to exchange keys in that run, so that was not the cause.

**Cause.** The SDK gave a probe up after 350 to 700 ms, forgot its session, and dropped the offer when it came. Its patience grew only with failures of the whole search, and a search that still had a door to ask had not failed.
A simulated link with a round trip of 0.5 to 1.3 s gave the same violation, with a trace of offers that were never answered. The real run kept no trace of these joins, so that it had this cause is likely, and not proved.

**Fix.** An offer costs its server nothing and is good for 10 s. So the SDK remembers its last twelve probes, and answers an offer for any of them unless a hello is under way. A drill now gives the trace of a join that had no answer.

**Cost.** Released apps do not get it. In the push, clients also waited up to 7.5 s for their own host's CPU, which no change of the relay mends.

**Test.** `AnsweredJoinTest.listenersWhoGetEveryAnswerASecondLate…`.
