# A room timed out while a voice was connected by its monitor

**Found by** a model-run test that restated faults of other voice servers.

**How it showed.** With `empty_timeout_s` 8, a stage whose only voice had just its monitor open ended after 10 to 14 s.

**Cause.** A monitor has no seat and is no source, so neither the cells nor the brokers counted it.

**Fix.** A broker's census names each room with a timeout that has a monitor, and the registry starts that room's wait again. A monitor is still not listed as a speaker.

**Cost.** A few bytes for each such monitor, twice a second.

**Test.** `RoomLimitsTest.soDoesAVoiceThatIsConnectedOnlyByItsMonitor`.
