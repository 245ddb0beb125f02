# Running state machines on real sockets

## The loop

A role needs timers finer than a millisecond (a voice server yields between waves of 128 listeners), the kernel's count of drops at its socket, and
batches. The JDK's `Selector` has millisecond timeouts and neither of the others, so the loop calls `ppoll`, `recvmmsg` and `sendmmsg` through
`java.lang.foreign`. The price is that nodes need Linux. The SDK has its own plain NIO loop and runs anywhere.

Every call goes through libc's `syscall`, so one method handle is linked rather than a dozen. Structures are written through direct `ByteBuffer`s.
Neither choice was measured against its alternative.

An exception in a machine is counted and logged, and the loop goes on. Crashing would be cleaner for that one node, but a datagram that reaches a bug would
then stop every node that it is sent to, both lanes included.

Two bugs came from tests and use. The first turn read the socket before the machine existed, and dropped what it read without a count; the test that
accounts for every datagram of a burst found it. And `up` once reported success on another cluster's ports, because that cluster answered `/readyz`.

## Simulated clients

A process may hold 20,000 files, so one socket each does not scale on loopback. There each client gets its own address in 127.0.0.0/8 on one shared socket
(`IP_PKTINFO` both ways). Across a network each needs a port, and so a socket. The fan-out benchmark also gives each a socket, because the peers' listeners
have one each, and a server that delivers into one hot socket would look cheaper than it is.

The first version waited on its sockets whenever a turn had found nothing. In a profile of the *server*, 11.6% was then in `_raw_spin_unlock_irqrestore`,
which I put down to waking those threads. A swarm now looks every millisecond and is never woken. That symbol still took 5 to 7% afterwards (with ordinary UDP, so not
like for like): the rest is epoll's ready list, which the peers' listeners charge their servers too.

A swarm that had fallen behind also fired a listener's timer while that listener's audio lay unread, so it asked its standby for cover and doubled the swarm's work. Once it is 2 ms behind,
a swarm now reads a client's socket before its timer.

Through the whole drill path (link model, SDK, judge), three hosts of 1,500 listeners ran side by side in one drill, each on its own core, at 3 frames a datagram:

| JVM | CPU in 8 s | µs a datagram | Resident |
|---|---|---|---|
| ZGC, growing heap | 5.59 s | about 28 | 1,751 MiB |
| ZGC, 1 GiB touched first, compact headers | 5.52 s | about 28 | 1,183 MiB |
| G1, huge pages, 1 GiB touched first, compact headers | 4.37 s | about 22 | 1,188 MiB |

One run on a busy machine, soon after the joins, so compilation is included; the datagram rate is the nominal 25,000 a second. I expected page faults to be the
cost, and the second row says that they are not. The profile is flat: kernel 29%, cryptography about 13%, and the rest spread over the objects of a listener, which have
left the cache by its next datagram. ZGC has 8-byte pointers, and its heap is shared memory, for which huge pages are usually off. `drill host` now uses the third row.
Sharing one decryption among a wave's listeners would save up to that 13%, but they would no longer be the real SDK, so it was not done.

## What real sockets showed that the simulation had not

The first overloaded benchmark never recovered: 6,449 listeners sent about 50,000 datagrams a second to a server that delivered 48% of their frames. Late audio made each
listener ping, each answer re-armed the ping, and a ping cost the server more than a datagram of audio. Until then the simulation had given CPU away for free.
Capping the time that the loop spends receiving was the obvious answer and is wrong, since the feed shares that socket and would wait behind the pings. The cure is in the
listener, which now pings rarely and at scattered times.
