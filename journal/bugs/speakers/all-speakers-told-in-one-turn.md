# A broker told all its speakers of a slot's change in one turn

**Found by** a reading of the code.

**How it showed.** In the simulation, a broker with 1,000 speakers sent 1,004 datagrams without reading one. At the allowed 100,000 that is an estimated second, just when the other lane has lost its broker.
It was not shown on real processes.

**Cause.** The news, and its repeats for resting speakers, were plain loops over every session.

**Fix.** Both go through a `Round`, which writes to 256 speakers in a turn.

**Cost.** The last of very many speakers hears of the change as late as before, plus the frames that passed meanwhile.

**Test.** `BusyBrokerTest.aThousandSpeakersAreToldOfANewBrokerOverSeveralTurns`.
