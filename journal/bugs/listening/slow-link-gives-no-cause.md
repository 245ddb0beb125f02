# A listener on a link that was too slow was not told why it heard nothing

**Found by** the simulation, and shown on real processes by a model-run test.

**How it showed.** With a round trip of 500 ms a listener held a seat, heard nothing, and stayed `JOINING` with no cause. One whose link became that slow was told `NO_FEED`.

**Cause.** Only a search reported causes while joining, and a listener whose server answers does not search.

**Fix.** A seated listener that hears nothing says `TOO_LATE` if audio arrives too old, and otherwise `NO_FEED`. It keeps its seat, and hears as soon as the link allows.

**Cost.** `Cause` has one more constant.

**Test.** `WayBackTest.aListenerOnALinkThatIsTooSlowIsToldSo`.
