# A restarted twin followed the backup

**Found by.** A model-run test in which a main RTP encoder and its backup shared an SSRC, and each sent to two nodes.

**How it showed.** One node was restarted, and later the other was lost. In 4 rooms of 10 the healthy main went off the air for the backup, after a gap of 250 ms.

**Cause.** A node follows one sender of an SSRC, and that was whichever it heard first. It then waited with the backup, and held back the main's packets.

**Fix.** A node that waits turns to another sender whose packets fit the frame on air.

**Cost.** One comparison for each packet of a second sender; not measured.

**Test.** `SourcesTest.aNodeThatHeardTheBackupFirst…`.
