# Joining and leaving were misreported

**Found by.** A model-run walk through the manual.

**How it showed.** A joined server that had left on SIGTERM was shown as `down` for 30 s. A token with a byte order mark was not read. Another cluster's token ended with status 1 after 30 s, as if the registry were down.

**Cause.** The registry could not tell a goodbye from a crash. A certificate that the token did not cover counted as an outage.

**Fix.** A server that has left tells every member, and the leader forgets it as soon as its bridges miss it. Forgetting every drained server that is missed was rejected: after a short pause it would join again without its drain. The mark is skipped. A token that fits no member's certificate is refused at once, with status 2.

**Cost.** One call to each member as a server stops, within the 2 s that it had.

**Test.** `JoinedServersTest.oneThatSaysGoodbye…` and `RunbooksTest.takesATokenAsAnEditorSavesIt…`.
