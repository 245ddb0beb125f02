# A listener who changed servers through loss was off the list

**Found by** the seeded property test of presence, which had to allow it under loss.

**How it showed.** For some 100 ms a list or a count lacked somebody who was hearing, and named no silent cell.

**Cause.** The old server's release and the new server's claim travel apart, and nothing put them in order. A seat that is taken by ticket is in use before the directory knows, and a directory
notices a server's silence only after 1.25 s. The SDK also left its old server after 600 ms, whether or not its request for the new seat had arrived.

**Fix.** Each heartbeat says up to when all who came by ticket are on record, and the leader answers with the earliest of those times in the cell. A server keeps the claim of a listener who has left
until that time has passed the departure, or for 1.25 s. A directory that is further behind than that on any server calls itself out of date, so the two rules leave no gap. The SDK and the browser client leave their old server once the new one has answered.

**Considered.** A `Leave` that says "moved" costs real departures nothing, but mends only clients that send it. A fixed delay makes every departure over a second late.
Having each standby claim as soon as it plays would cost two commits for every passing cover.

**Cost.** A departure is listed 0.1 to 0.2 s longer, and up to 1.25 s while a server of the cell is in trouble. Its seat is free at once. Eight bytes in each heartbeat and answer.
A client that leaves its old server before the new one has got its request, as 0.2.0's SDK may after 600 ms of loss, is still off the list until it has.

**Tests.** `TrueListsTest.aListenerStaysListedWhile…` and `.listenersStayListedWhile…`. `socket-pair.test.ts` for the browser. `PresenceTest` no longer makes an exception for loss.
