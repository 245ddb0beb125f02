# A restored RTP registration ended the one that had replaced it

**Found by.** A model-run reading of the code, and then a test on real processes.

**How it showed.** A node restarted, and its way to the brokers lost a few datagrams. Meanwhile the registration was deleted and made again. The `PUT` got 201, and the encoder was not heard again, in 6 tries of 6.

**Cause.** The restore went on after the `DELETE`. When the brokers answered it, it took the SSRC as a repeated `PUT` would, found that it had been deleted, and closed the SSRC's input, which was the new registration's.

**Fix.** A restore takes the SSRC only if it is still wanted and nobody has it. It also counts as live from that moment, so a `DELETE` stops its audio at once. None of 6 tries was silent.

**Cost.** None.

**Test.** `RtpRestartTest.isHeardIfItIsDeletedAndRegisteredAgainWhileItIsBeingRestored`.
