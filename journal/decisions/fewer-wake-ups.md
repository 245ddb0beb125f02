# Fewer wake-ups and fewer datagrams between voice servers

## The problem

After [the first savings](less-for-each-frame.md), one cell of the final took 30.5 cores of voice servers, which is 183 for six. The aim is 170, and a bare loop needs 113.
And where time is stolen, each wake-up is a chance to be late: one nearly empty host had 4 cores stolen while it ran 1.25.

## Where the time went

Three drill hosts on one machine, with two servers and 10,000 listeners behind trunks, cost what a voice host of that cell did: 1.22 cores in shards against 1.21. So we profiled there. These are thousandths of a core, for both servers, from one profile on a busy machine.

| | | Could it be less? |
|---|---|---|
| The kernel's sending, up to the device | 620 | Only with [AF_XDP](af-xdp-by-default.md). There are 17.3 datagrams a second for each listener, where three frames in each need 16.7 |
| Loopback's receiving, which runs on the sender's core | 400 | It is the rig's. [Some was contention](a-steadier-rig.md) |
| Sleeping, waking others and reading | 110 | Yes |
| Java: tagging and copying audio | 65 | Little |
| Java: pings, with their ciphers and mail | 70 | The hub's part is about 20 |
| Java: the rounds of seats and connections | 40 | By half, at most |
| Java: the rest | 80 | |
| Compilers, the collector, the watcher of priorities | 60 | |

The rows for Java are sums of a flat profile, in which no method had over 15.

## What changed

**A shard woke six times for each frame, and now three or four.** It woke for the frame, for its own step, for the hub's outlook, for the timer that guards its bundles, and to read its requests.

- The step waits for the turn that ends the gathering of requests, and keeps its rate.
- The outlook wakes no shard that is gathering (`Env.postUnhurried`). The answer is left where the hub's next step finds it, and wakes nobody.
- The guard is set again once a frame's waves have left, so it lies beyond the next frame.

**A server sent each peer 27 datagrams a second, and now sends 15.** Both ends pinged both links five times a second, and each ping was answered. Now the report keeps one direction of a link alive, and its echo the other.
A full ping goes once a second for the clocks, and in every round while the link is overdue or the server distrusts its own wall clock. So a lossy link gets its old pings back after one miss. By our calculation, one that loses a fifth is down about five times as often as before, which is still rarer than three lost reports.

## What it gains

One server of 5,000 listeners and 5,000 standbys among 39 peers, with [the earlier command](less-for-each-frame.md#measuring-one-server-of-the-final). Three runs each, alternately, on a quiet 32-core machine that ran a drill on its other cores.

| | Before | After |
|---|---|---|
| Shards' wake-ups a second | 1,155, 1,174, 1,164 | 694, 700, 706 |
| The hub's | 981, 998, 964 | 847, 848, 862 |
| Shards, cores | 0.564, 0.568, 0.589 | 0.550, 0.520, 0.529 |
| The hub, cores | 0.102, 0.093, 0.102 | 0.090, 0.075, 0.080 |
| Latency at p99, ms | 45.3, 45.1, 45.6 | 44.5, 44.8, 44.5 |

That is 0.91 of the cost, by the medians. The shards' rows are the first change's, and the hub's rows are of both. We did not measure them further apart. "After" still sent the cell's clock on both links, which is one datagram more.
By that ratio the final would take 167 cores on steady machines. Only a run on many machines can show it, and stolen time adds to a thread's CPU time there.

A server that pays 1 ms for each datagram gains most. In `LeavingTest`'s case of nine servers that leave three slow ones, over 40 seeds, the usual gap fell from 113 to 96 ms, and the seeds that fail from four to one.
On the way the test's own seed failed twice, with drafts that sent more: one kept full pings while a server drained, and one the clock on both links. That seed passes now, but the case stays near its limit.

## Wrong guesses

- **Answering pings in the shard** was next on our list. The profile gives the hub's part of a ping 1.5% of the server, and the shard would need the spares' keys and a second owner for the standbys' shares. It was not built.
- **Latency.** With no time stolen, p99 is 63 to 65 ms through trunks, and the bundle is 40 of that. So the 103 to 148 ms of real machines are stalls and the trunks' waits, and not the server's work.

## What stands in the way

The kernel's sending is two thirds of the server, and all else is in small parts.
Shards also wait for a core for 0.35 s in each second, and hubs for 0.2, on a machine that has six of its eight cores idle. We take it that a guest's scheduler wakes a thread on its waker's core, since a halted virtual core looks preempted. It costs a frame under 1 ms.

## On real machines

One cell ran once without these changes and once with them, on hosts that lost a fifth of their time, and with other changes between. Its voice servers took 35.7 and then 34.0 cores with no fault, which is 204 for six cells. Latency at p99 over the run was 137 and then 166 ms. **Both aims are missed there.** Hosts that lost so much took 275 cores before both rounds of savings.

In that run a script kept each shard to two cores of its own, on every other host. Among fully loaded hosts that lost under 1.2 cores, shards then waited 0.51 to 0.52 s for each second that they ran (three hosts), against 0.56 to 0.80 (six). Their CPU was alike.
We worked out which hosts were which from their addresses, and did not compare their listeners' gaps. So it is a lead, and is not built in. Threads that a shard starts would inherit its cores, which a design must prevent.

## A test that the quieter pings tripped

They moved the random stream, and `NearCapacityTest`'s paused server then cost 256 ms, where 200 are allowed. Of 16 seeds, four failed with the old pings and six with the new.
The test's slow core had one socket for listeners and nodes. Pings filled it, a frame was dropped on both lanes, and the merge waited for it just as the standbys stopped. A real server gives nodes a socket of their own.

| The test's core | Result |
|---|---|
| A buffer for each | Five of the six seeds passed, and seed 16 still gave 221 ms, for a cause not found. But `OverloadTest` played 92% where it needs 95 |
| One buffer as before, in which a node's datagram displaces the newest request | Kept. Both tests pass, with their limits and seeds. It was not run on the other seeds |

That `OverloadTest` tells these two apart shows that it is near its limit too. The test of a survivor that stands still now passes, which we put down to the stream and not to a cure.
