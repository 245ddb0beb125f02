# `stats()` deadlocked with a player's `frameUse()`

**Found by** a model-run test of the players.

**How it showed.** An app whose `frameUse` was synchronized, and which called `stats()` under the same lock, hung within a second.

**Cause.** Events ran with the client's lock released. The three questions to the application did not.

**Fix.** `frameUse` and `sound` run as events do. `wantsSpeakerNames` is asked on the thread that calls `join` or `changeRoom`.

**Cost.** One more release of a lock for each datagram.

**Test.** `PlayerEndToEndTest.aListenerAnswersOtherThreadsWhileItAsksAPlayerOfOnesOwn`.
