# Recorders that could keep nothing got no stand-in

**Found by** a model-run review of the code, and a model-run test of the operator's tools.

**How it showed.** Two recorders with full disks and no store dropped frames while a third was idle. One whose cell was cut from the brokers showed no trouble, so restarting its partner lost 142 frames.

**Cause.** The registry staffed recordings by who was up.

**Fix.** A recorder reports whether it keeps frames: audio reaches it, and its disk or the store takes it. Only those count. Staffing by any trouble was rejected, since an outage of the store would then put every recorder on every room.

**Cost.** While all brokers are down, idle recorders are added in vain.

**Test.** `KeptAudioTest.twoRecordersThatCanWriteNowhereGetAThird` and `aRecorderWhoseCellHasLostTheBrokersSaysSoAndGetsAStandIn`.
