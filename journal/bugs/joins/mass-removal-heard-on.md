# Some of a mass ban got 200 and heard on

**Found by** a reading of [an earlier fix](removed-listener-hears-on.md), and by a model-run test on real processes.

**How it showed.** Hundreds of participants were removed at once while a cell, or its voice servers, were fed but not heard. The first of them played on until the subscription ran out, seconds after their answers.

**Cause.** Such a server is sent removals by themselves, and each round took only the newest 16 datagrams: 64 removals with long names, or about 400 with short ones. The rest of a batch was never sent.

**Fix.** Every removal is sent once at once, however many there are. The repeats keep their bound, and take turns.

**Cost.** A mass ban sends each follower that lacks it as many bytes again as its catalog entries; not measured. A lost datagram of one is made up a round later for each 10 KB that are lacked.

**Test.** `EndingTest.theFirstOfAMassBanHolds…`.
