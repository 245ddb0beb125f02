# TLS hellos wait, and are answered off the sockets' thread

## The problem

When 512 TLS handshakes waited, a port closed newcomers. They called again at once, so 5,400 WHEP players caused 62,000 to 81,000 refused connections. A stock player that does not call again was simply lost.

The threads for handshakes also did less than their name said. With BoringSSL, Netty hands them only the choice of a certificate. The key exchange and the signature then ran on the sockets' thread, which outranks them and writes WebSocket audio.

## The options

| Option | Finding |
|---|---|
| A lobby of unread connections in front of the queue, let in by a timer | A prototype cut accepting and refusing from 11.9 s to 3.1. It held descriptors outside the port's limit, did not see that a client had left, and needed a window and a period |
| **One queue of hellos, which the handshakes' threads answer** | Chosen. `ClientHello` reads the first record and queues it. A thread makes the engine and the first flight, and only then does the connection get its parsers |

There is no limit on the queue but the port's on connections, and 20 s. A client that leaves is seen to, and has cost no cryptography.
The newest hello goes first. Clients give up after 5 to 8 s, so in order of arrival a long queue would serve only those who are about to.

## What it gains by itself

Nobody is closed any more. In a rush of 5,400 the benchmark's players, who wait for 8 s, give up 13,000 to 18,000 times, so the server takes about a quarter of the connections that it did.
1,200 to 1,900 offers are still refused by the admission queue after their handshake.

**On a crowded machine the rush is no shorter.** With eight benchmarks side by side on 32 cores it took 63, 62 and 61 s, against 56, 63 and 51 without this change. The sockets' thread went from 12.1, 12.5 and 10.8 s of CPU to 10.4, 11.2 and 10.7. The handshakes' threads gained what it lost, and the compiler had more to do.
With only two benchmarks on the machine, that thread took 5.9 to 7.3 s against 0.5.0's 11.8 to 18.1, and the admission queue refused at most 47. [The rush as a whole](../measurements/a-rush-of-browsers-again.md) says what is left.

## Costs

Under a lasting overload an early hello can wait the whole 20 s while later ones pass it. The API's port has the same queue.
