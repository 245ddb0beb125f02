# A voice in the other region was left out, and reported on air

**Found by** a model-run test of stages.

**How it showed.** With regions 180 ms apart and packets 90 ms old, nobody heard the voice that was far from the live mixer.

**Cause.** The mixer judged a voice by its age at the mixer, and the API by its age at the nearer broker.

**Fix.** The mixer allows for the trip between the brokers, up to an age of 250 ms.

**Cost.** Such a mix is older by that trip.

**Test.** `StageChangesTest.aVoiceThatIsInTimeInItsOwnRegionIsMixedInTheOther`.
