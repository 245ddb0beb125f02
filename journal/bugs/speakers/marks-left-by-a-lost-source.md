# Listeners stayed deaf after hearing a source that only one broker knew

**Found by** a model-run test of stages and backup encoders on three hosts.

**How it showed.** A host with a broker, a waiting mixer or backup encoder, and some listeners was cut from the others. Its listeners moved, and played nothing for the rest of the fault, or for good, while `air` said `on_air`.
If the two brokers lost each other first, and the one with the newer source then died, the whole room was silent.

**Cause.** Each broker numbers its own choice of source. A base that only the lost side had given out stayed in marks, so the survivor's frames were dropped as copies. Nothing ever told a broker of a mark.
The same happened after more changes of source than a restarted cluster skips.

**Fix.** A broker replaces a silent source only under a lease that was asked for since. A voice server, an SDK listener or a voice whose mark keeps fresh frames out for 130 ms says so, and the broker numbers its live source above the mark.
[The decision](../../decisions/healing-the-numbering.md) has the options, and the limits on whom a broker believes.
The first version also took a room's first change for a change of the other broker, and renumbered a stage for nothing. A recording test found that.
It also waited for the lease however far the voters were. A model-run test of the fix measured 537 to 549 ms for a takeover at 180 ms of round trip, against 448 to 471 before.
With voters over 60 ms away a broker now takes over at once, and one that loses a waiting source along with the other broker leaps 16 steps when its own lease is renewed.

**Cost.** Across regions, losing the waiting mixer's host costs a stage about 0.1 s of sound. Two new messages and three new fields of a ping, which clients may leave out.

**Test.** `RivalSourcesTest`, `StageLinksTest.ofTwoMixersThatAreBothLiveEitherMayBeLost`, `StrayMarksTest`, the tests of far mixers in `StageFaultsTest`, and the model `tools/model/sources.pml`.
