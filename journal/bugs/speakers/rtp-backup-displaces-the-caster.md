# A backup RTP encoder displaced a healthy one

**Found by.** A model-run test of the clients, with stock ffmpeg.

**How it showed.** A repeated `PUT` put the waiting backup on air for good. A backup with the same SSRC on the same node silenced the room or took the air, in 9 rooms of 12.

**Cause.** A repeat made a new source, which looked idle to the brokers until its first packet and ping. And a node fed all senders of one SSRC into one stream, with one clock.

**Fix.** The new source inherits when the old one last had audio, and the old one stays connected for 200 ms. A node passes on one sender at a time, and another once that has stopped for 200 ms, with what it sent meanwhile.

**Cost.** An encoder that restarts on a new port within 200 ms is heard up to that much later. Each packet costs one more comparison of addresses.

**Test.** `SourcesTest.repeatingARegistrationLetsNoBackupIn` and `.aBackupWithTheSameSsrc…`.
