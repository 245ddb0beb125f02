# Repeats and late frames on WebRTC in a full cell

**Found by** [the drill of one cell with browsers](../../measurements/one-cell-with-browsers.md#violations).

## Up to three frames again in a move

**Cause.** If the old connection stopped before the new one had come level, the client changed over at once. It also knew the new connection's `rtpOffset` only from a status that counted packets, up to a second late.

**Fix.** The first status has the offset, or one is sent with the keys. The client remembers where the old connection stopped, and keeps the new one unheard until it has passed that, or until the frame is too old to come again.
It cannot know how long the last packet was, and assumes 120 ms. So after a connection that has stopped it may skip up to 100 ms.

The drill's model used to relate the two connections by their bytes. It now uses the offsets, as the client does, so the judge checks them.

**Test.** `hold-back.test.ts` and `ChangeoverTest`. `changeover.test.ts` has only an ordinary move in Chromium, where five moves skipped −4 to 14 ms.

## 53,261 late and 122 fenced frames

There were two causes, and the run cannot say how many each made.

- **Ours.** A packet's age was checked as it was sealed. It then waited in the thread's batch until the turn ended, behind up to three more cohorts and all of the shard's apps. Each cohort's packets now leave at once. A stall between the check and that system call still makes up to one cohort's packets late, which [the fault model](../../../docs/promises.md#the-fault-model) excludes.
- **The drill's.** The promise holds as a packet leaves its server, but the judge went by when it reached the listener's host, through trunks that took up to 673 ms. A parcel now carries the kernel's stamp from the server's host. Latency and gaps still include the trunks. `AccessNetworkTest` checks the stamp.

## An SRTP index that was not above the last

`WhepHandBackTest.thePaddingOfALeap…` now reproduces it: a standby wakes to a new speaker's first packet, and leaps in the same turn. The mutant `whep-order` fails it with the message that the servers logged.
