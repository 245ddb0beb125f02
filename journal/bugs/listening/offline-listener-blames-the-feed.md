# A listener that lost its own network first said `NO_FEED`

**Found by** a model-run test of the players.

**How it showed.** Each dropout was shown for 0.8 s as a fault of the relay.

**Cause.** A server counted as answering for 700 ms after its last word, and the cause was chosen after 400 ms.

**Fix.** `NO_FEED` needs a word from the server since the silence began. If one comes later, the cause changes.

**Cost.** None.

**Test.** `OfflineTest`.
