# One ticket held a seat on every server, and a standby played to somebody who was not listed

**Found by** two model-run tests on real processes, with clients of their own making.

**How it showed.** Three devices showed one ticket to three servers. All heard and were renewed for good, and the API counted one. And a client that gave up its seat heard from its standby for five minutes, unlisted.

**Cause.** The directory let any number of servers hold one generation, for any time, and a standby claimed nothing.

**Fix.** If a seat has had several holders for 10 s, which is longer than any lease, the leader tells all but the last to end it (`FormerHolders`). The session is closed as if its listener had left, so a client that was there after all fails over.
A standby that has played for 2 s, and still hears from its listener, makes a claim that ends no other session, so its listener is listed and counted.

**A new standby every 2 s** still heard unlisted. Now a standby that its listener has play, or resend, also asks the directory at once whether any server holds that seat, and claims it if none does.
The question goes with the next heartbeat and skips the log, so a passing cover costs a look-up and no commit. A standby that starts by itself does not ask: half a cell's would, in the middle of a stampede.

**Cost.** Two more entries in a batch for each long cover. Not measured.

**Test.** `OneSeatTest`.

## Devices that shared a ticket

They still all heard, by covers or by taking seats afresh. A ticket must open any server with no control node, and no single cover or move can be told from a second device. Only the amount can.

**Built, and undone.** Standbys tell the directory how much they have played or made up on request. Its leader adds each takeover and each second holder, and allows a participant half a stream, with a minute's grace for a whole one (`SecondStreams`).
Beyond that the participant is *confined* for about 10 s: every server but its own ends its session and refuses its ticket, unless its own is absent (`Confinements`). Without a directory nobody is confined, so failover asks nobody.

On real processes, two more devices that dialled again whenever they were cut off each got 17% of the frames after 40 s. Without it, they get all.

| Tried | What happened |
|---|---|
| A flat 400 ms for each cover, and 20 s of grace | It confined honest phones: 27 in 60 schedules of `drill fuzz --failover`, and 36 in three runs of a full network |
| The time really played, and 20 s of grace | 2 in 200 schedules |
| That with the frames made up, and 60 s | None in 200. The worst used 22 s of the 60 |

Ending a long cover, or voiding the ticket, was not built: the device dials again, or is handed the next ticket.

**Why it was undone.** A model-run test on real processes dropped the path from one server after another to honest listeners, for 0.7 s each. After 35 s they were confined. Each failover then cost 760 ms,
and those who had lost their seat were refused by every server for 11 s. That could be mended, but not the root: an honest listener on a bad path draws the same audio as a second device, and confining it breaks the 500 ms that the brief promises.
Nor did it close the bug. A second device heard for a minute, one that asked for under half of the audio was never stopped, and nobody was while the directory was down.

**Built next, and not kept.** An honest client takes a seat at its standby within half a second, so a narrower rule spares it: void a ticket whose seat has had a second hearer for 10 s on end. In the simulation a second device then heard, in a minute:

| The second device | Frames heard, of 3,000 |
|---|---|
| Keeps one standby | 640 |
| Changes its standby every 5 s | 3,000 |
| Changes it every second | 3,000 |

That made the expected failure pass and left the bug open, since each new standby plays for 2 s before it claims anything. Counting those seconds too is the first attempt again. It also cut off a lone client that hears from its standby for long, which the protocol allows.
Binding a ticket to one address was not built: a phone has another address for each server behind some carriers, and after each change of network.

**What is left.** Devices that share a ticket all hear, and the participant is listed once. `OneSeatTest.aTicketLetsOnlyOneDeviceHear` is expected to fail.
