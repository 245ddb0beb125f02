# A stage fell silent when one broker died while the other was being replaced

**Found by** a rerun of a model-run test of two live mixers, once in four runs.

**How it showed.** The stage was silent for 1.6 s. In the simulation, killing one broker just as the other's slot moves gave 900 ms.

**Cause.** The successor started its mixer only when the barrier had passed. That mixer then waited 300 ms for the dead broker's word, and began its lead-in twice, since its base rose again at once.

**Fix.** A successor starts its mixer as soon as it is named. A rise of the base does not restart a lead-in that is under way.

**Cost.** None.

**Test.** `StageLinksTest.oneMixerMayBeLostWhileTheOthersBrokerIsDrained`.
