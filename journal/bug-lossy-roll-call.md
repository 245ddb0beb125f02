# Loss between brokers and the registry reported connected speakers lost

**Found by** a model-run test of the core, on real processes.

**How it showed.** With 240 holders and half of the brokers' datagrams to the registry lost, 191 `speaker_lost` events were committed in a minute. With one lane, 20% of loss was enough.

**Cause.** A roll call of more than about 25 speakers takes several datagrams, and any one of them counted as the call. Whoever's datagram was lost three times running had been "called without".

**Fix.** Calls are numbered, and the last part of each says how many there were. Only a whole call shows that a holder is gone. Speakers without the floor take turns at a crowded broker, so for them it takes as many whole calls in a row as a turn lasts.

**Cost.** A few bytes in each datagram of a call. While no call comes whole, a speaker who really is gone is reported late, and `air` says `unknown`. With thousands of speakers that takes only light loss.

**Test.** `RollsTest.losesNobodyWhosePartOfTheCallKeepsGettingLost`.
