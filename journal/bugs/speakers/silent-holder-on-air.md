# A holder who sent nothing was reported on air

**Found by.** A model-run test that compared the API with what speakers had sent.

**How it showed.** `air` was `on_air` for 10 s after a broker was replaced, or the floor was granted, with no frame sent.

**Cause.** A broker counted how long it had seen the holder silent, and reported "not yet for 10 s" as "has spoken".

**Fix.** It reports whether it has admitted a frame in the last 10 s.

**Cost.** None.

**Test.** `OnAirTest.takesNoSilentHolderToBeOnAirForANewBrokerOrANewGrant`.
