# A speaker whose frames were all too late kept its backup off the air

**Found by** a model-run test in Chromium, in which a WebSocket's uplink delay crept up to 600 ms.

**How it showed.** The room was silent for as long as that lasted, while a healthy RTP backup waited.

**Cause.** The node passed on every packet, however old. The brokers dropped them, but the source was never idle, so it kept the air.

**Fix.** The node drops a packet that is already 400 ms old, as `ingest_too_old`. The source is then idle after 200 ms. In the same test the longest silence is 0.2 s.
Frames that are [only just in time](on-air-while-uplink-stalls.md) still keep the air.

**Cost.** None. Such packets are now counted at the node, and not at the brokers.

**Test.** `SilentEncoderTest.makesWayForItsBackup…`.
