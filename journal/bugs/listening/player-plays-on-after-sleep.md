# After its device had slept, a player played what it had waiting

**Found by** a model-run test of the players.

**How it showed.** The Java and the C player each played 40 to 60 ms of a deposed speaker, 5 s old.

**Cause.** The monotonic clock stands still in a sleep. Only the listener watched for that, and not the jitter buffer behind it.

**Fix.** Whoever reads the buffer watches too, and drops what waits there or for its speaker's name.

**Cost.** A wall clock that is set forward by over 10 ms costs the sound in the buffer.

**Test.** `TranslatedClientTest.aPlayerPlaysNothingThatWaitedThroughItsSleep`.
