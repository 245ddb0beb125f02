# A deaf mixer cost a stage's voices over 500 ms across two regions

**Found by** a model-run check of a whole show, with regions 40 ms apart each way.

**How it showed.** The live mixer's host could send but not receive. The voices missed each other for 510 to 590 ms, and once listeners missed a voice for 512 ms.

**Causes.** The other mixer first had to be better for 150 ms, although the live one had long stopped echoing the broker's answers.
And only listeners got the new mixer's silent lead-in. A voice played the old mixer's silence until the first real frame came, and then dropped all sound from before that moment as a repeat.

**Fix.** A mixer that pings on, and has echoed nothing for 150 ms, loses the air as soon as the other is better. Voices get the lead-in too.
In the simulation, with a round trip of 100 ms between the regions:

| | A voice misses | A listener misses |
|---|---|---|
| Before | 641 to 661 ms | 521 ms |
| With the first rule | 541 to 561 ms | 401 to 421 ms |
| With both | 481 to 501 ms | 401 to 421 ms |

In one run on real processes, with a round trip of 80 ms and both rules, a voice missed 413 ms and listeners 365.

**Still open.** The news of the deafness must cross to the other region, and the new mix is a round trip older than the old one. At 200 ms a voice misses 700 ms.
A mixer could stop sending to voices while it has no sound, so that they drop nothing as a repeat. That would put holes into every pause of their streams, and was not built.

**Tests.** `StageLinksTest.voicesHearEachOtherWithin500MsWhenADeafMixersSuccessorIsInAnotherRegion`. `andWhenThatRegionIs200MsAway` is expected to fail.
