# A caster whom everybody heard was reported lost

**Found by** a model-run test that cut the registry and one broker off together. The second case was found by a reading of the code.

**How it showed.** `air` was `lost` and `speaker_lost` was posted, while the other lane carried the caster without a gap.

**Cause.** One broker's roll call without the speaker counted as proof, even if the other was not heard at all.
And a speaker without the floor was due again by the pace of whichever broker had last named them. One with over 3,000 speakers names each less often than an emptier one promises to.

**Fix.** A speaker is lost only when every broker that may be carrying the room has called without them. One who waits for the floor is due by the later of the two brokers' times.

A later test starved both brokers of CPU, and 50 waiting speakers were reported lost. A broker called the roll on waking, before it had read their pings, and named only those heard in the last 300 ms.
It now names all whom it has heard since its last call, so a quiet speaker is missed up to 200 ms later.

**Cost.** While a lost broker still holds its slot, a holder whom the other does not have is `unknown`, and `speaker_lost` waits for the slot's barrier: about 2 s, or 7 s with no spare.

**Tests.** `OnAirTest.takesNoOneBrokersWordWhileTheOtherIsUnheard`, `reportsNobodyLostWhileTheBrokersAreShortOfCpu` and `RollsTest`.
