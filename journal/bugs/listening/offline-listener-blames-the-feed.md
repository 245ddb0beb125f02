# A listener that lost its own network first said `NO_FEED`

**Found by** a model-run test of the players.

**How it showed.** Each dropout was shown for 0.8 s as a fault of the relay.

**Cause.** A server counts as answering for 700 ms after its last word, and the cause was chosen after 400 ms. The ping that asks why goes after 250 to 500 ms, so the listener often could not know yet.

**Fix.** It waits until the server has spoken in the silence, or has been quiet for those 700 ms. Three rules that chose at 400 ms failed: by the server's last word, by an unanswered ping, and by the standby's last word. Each misnamed either a dropout or a server whose audio is blocked. Pinging sooner would crowd a server that is only late.

**Cost.** `RECONNECTING` comes up to 0.3 s later. The listener acts as soon as before.

**Test.** `OfflineTest`.
