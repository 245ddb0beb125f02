# A group of one resigned after its process had stood still

**Found by** `OperatorTest.goesOnWritingWhileItWaits…`, which failed when its JVM was stopped again and again.

**How it showed.** After a pause of over 600 ms the only member refused writes until it had elected itself again.

**Cause.** Ratis watches for pauses of its JVM, and has a leader resign after one. The threshold is the setting that also keeps a deposed leader out of elections, which we had lowered from 10 s.

**Fix.** A member that its cluster file lists alone stops that watch, since nobody can have replaced it. Larger groups keep it.

**Cost.** One more of Ratis's fields is read by name.

**Test.** `LoneLeaderTest`, which pauses a real process.
