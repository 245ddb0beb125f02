# Loss between brokers and the registry reported connected speakers lost

**Found by** a model-run test of the core, on real processes.

**How it showed.** With 240 holders and half of the brokers' datagrams to the registry lost, 191 `speaker_lost` events were committed in a minute. With one lane, 20% of loss was enough.

**Cause.** A roll call of more than about 25 speakers takes several datagrams, and any one of them counted as the call. Whoever's datagram was lost three times running had been "called without".

**Fix.** Calls are numbered, and the last part of each says how many there were. Only a whole call shows that a speaker is gone.

**Tried.** Speakers without the floor take turns at a broker with over 1,000, so for them it first took as many whole calls in a row as a turn lasts. A test of the fix found that with 1,140 speakers and 5% of loss, one who had left was not reported in 30 s. One whole call now does.

**Still open.** So one who waits at such a broker can be reported lost if its own part is lost three turns running while other calls come whole. Closing that, and the cost below, takes parts that each say which range of speakers they cover. That was not built.

**Cost.** A few bytes in each datagram of a call. While no call comes whole, a speaker who really is gone is reported late, and `air` says `unknown`. With 1,140 speakers a holder was reported after 3 to 5 s at 5% of loss, 5 to 6 s at 10% and 18 s at 20%, where 0.2.0 took 1.5 s at 10%. By arithmetic, 10,000 holders bear a tenth of that loss.

**Test.** `RollsTest.losesNobodyWhosePartOfTheCallKeepsGettingLost` and `noticesOneAtACrowdedBroker…`. `norAtACrowdedBroker…` and `noticesADepartureThough…` are expected to fail.

**Later.** What was left open here was taken up in [a redesign](../../decisions/speaker-status.md).
