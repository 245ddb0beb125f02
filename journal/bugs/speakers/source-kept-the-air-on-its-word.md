# A source kept the air while nothing usable came from it

**Found by** model-run tests of stages and of browser casters.

**How it showed.** A mixer whose host could send but not receive silenced its stage for as long as that lasted, and so did one whose host sent with a delay of 500 ms. The healthy mixer waited, and `air` said `on_air`.
A voice's source that was 200 ms late was left out of the mix, kept its backup waiting, and was told that it was on air.

**Cause.** A broker ranked sources by what each said of itself. A mixer always said that it was in time, and an encoder knew only the limit of 250 ms, and not the mix's 150.

**Fix.** Each ping says whether the source has sound, and when that was captured. The broker dates it as it would a frame, so it knows for live and waiting sources alike how old their audio is on arrival.
One that has been better for 150 ms takes over. If the live one is over 250 ms old beyond what distance explains, it does so against the other broker's word, since that broker may be behind the same slow link. A voice that is late at its brokers is told so.

**Cost.** About 8 bytes of a ping's padding.

**Test.** `StageLinksTest.theMixerWhoseMixArrivesIsHeard` and `aVoicesSourceThatIsTooLateForTheMixIsToldSoAndMakesWayForItsBackup`.
