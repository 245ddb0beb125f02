# A node that was behind took a name for the ended room

**Found by.** Model-run tests with one-way cuts, and with a broker cut off while a room was ended and opened again.

**How it showed.** A cell acknowledged joins that heard nothing and ended with `ROOM_ENDED`, and let a removed participant back in. A cut of one broker for 1.5 s ended the new room's caster for good.

**Cause.** A token has only the name. Entries were not pushed to a link that had been silent for 0.7 s, while audio went on for 4 s, and a voice server never learned what its bridges lacked. A stale broker admitted the speaker to the old room, and later told it that "its" room had ended.

**Fix.**

- A silent follower is told each new version, and a bridge passes on what it lacks. A join or a speaker's hello waits for every version that is known of, and gets `UNAVAILABLE` after a second.
- A broker that is wholly cut off knows of nothing. So it is sure of a speaker's room only once it has had a lease that it asked for after the hello. Until then its pass is tentative, and the room's end gives `UNAVAILABLE`. Clients of any age gain from that.
- A status names its room, and the SDK hangs up on a broker that names an older one.
- A cell that is wholly cut off takes its feed for alive for about 0.6 s. So the creation of a room is answered no sooner than 1.6 s after the end of its namesake.
  At first that was counted from the commit. A later model-run test cut the registry off and ended a room whose floor was free, which leaves no fence: the brokers kept their leases from the cells, the name was reopened with 201, and its clients were ended with the old room. Now the time runs from when both lanes' voters have the end, or every broker has confirmed it. A member that starts from a snapshot takes the ended names from its events.

Pushing the entries themselves to a silent follower was rejected: it would seat listeners in a room to which it cannot subscribe. So was holding each hello for a fresh lease, which adds up to 200 ms to every start.

**Cost.** Joins wait while a node is behind. Opening a room again at once takes up to 1.6 s. A room that ends within about 400 ms of a speaker's arrival tells it so 250 ms later, or lets it into a new room of that name. A few bytes in pings and statuses. Not measured.

**Test.** `StaleCatalogTest`, and `EndingTest.doesNotSayThatARoomIsOpenWhileItsEndedNamesakeIsHeard`.
