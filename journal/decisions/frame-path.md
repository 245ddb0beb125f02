# A frame path that allocates nothing, and what a listener weighs

## Frames

`Frame` is an immutable record, which suits an application, and every server used to make one, with its payload, at each hop. That cost little CPU: with one room it is 100 frames a second.
It matters with many rooms, where a bridge takes 25,000 frames a second, and because garbage brings on collections that share the voice thread's core.

Servers now read into a `FrameBuffer`, and a room's backlog is a ring of them (673f67a). The alternative was a pool of counted frames that every holder shares. It saves one copy of 80 bytes,
and a forgotten release would put one room's audio in another's datagram, so it was not built. The merge keeps its one `Sequencer`: a frame that is next in line passes without being kept,
and a test checks on 20,000 random frames that passing and offering come to the same.

`FramePathTest` reads the thread's allocation counter round each call that takes or sends a frame, in a simulated cluster. Its first versions showed three things:

- A stream in the voice server's 20 ms step made 176 bytes each time. It is a loop now.
- Timers and frames can fall in the same tick, so "nine ticks in ten allocate nothing" passed or failed by their phase. The test now lets the timers run first.
- One call in a hundred made 72 bytes, and none did with the optimising compiler off. A thread that asks for a method to be optimised first makes that class's string constants. The test allows three such calls.

What still allocates: a frame that waits behind a hole; one lasting copy for a room's browsers; pings and other upkeep; and a sender's address, when it has dropped out of a table of 1,024.
The test does not cover the real sockets' layer.

## A broker that woke too often

With 500 rooms a broker's cost rose from 12 to 22 µs a frame after the tag `baseline`. The cause was in the benchmark. Its speakers used to share a socket and send in batches, and now each has its own, as real ones do.
The same build shows both costs, one run each:

| Speakers | Broker's sleeps a second | µs a frame |
|---|---|---|
| Share a socket | 2,500 | 12.3 |
| Have a socket each | 6,800 | 19.0 |
| The same, while frames gather in the socket (ac84fde) | 900 | 9.3 |

So the higher cost was the true one, and it was that of falling asleep and waking. Each wake-up only added a few frames to a datagram that would wait up to 2 ms for company anyway. The publisher now tells its loop
that datagrams may wait until then too. Unlike the nap that [failed on the voice server](send-path.md#a-second-look-with-cores-of-our-own), this needs no guess about the traffic, and does nothing with 32 rooms or fewer.

Three alternating runs of 5772ebf and ac84fde gave 25.8, 25.0 and 24.8 µs against 11.3, 9.9 and 9.4 for the broker, and 7.5, 7.4 and 7.1 against 5.1, 4.5 and 4.3 for the bridge.
The price is that a datagram which would have filled early no longer leaves early: in the runs of the table, p99 went from 22 to 25 ms. The simulation ignores the hint, so only real runs show that delay.

## Memory

The limit is 1 KiB for a listener, and a listener has a seat on one server and a standby session on another. With ordinary object headers the two took 1,806 bytes, and with compact ones 1,647.
We first left it at that, believing that only arrays of fields, all through the voice server, could close the gap. A histogram showed otherwise. Under ZGC a pointer takes 8 bytes, so a small object
costs 16 before it holds anything, and a `HashMap` entry 56.

| Bytes for each listener, of 4,000 | Before | What changed |
|---|---|---|
| Two sessions, with keys and replay windows | 352 | One object of 112 bytes each (0cd6d14) |
| Two seats, with passes and allowances | 512 | One object of 160 bytes each (0cd6d14, 0c0ef99). The handshake's answer is dropped at the first ping, and address challenges have a table of their own |
| Entries of three maps, and their tables | 227 | Two `Index`es, which hold only the values. The set of seats that the directory has heard of is gone: it differs from the claims only where a change is queued (8fbfd7d) |
| The claim, its key and its list | 128 | One object of 56 bytes |
| The waves' copies of their recipients | 64 | None for standbys, which are sent one datagram after each silence |
| Names, addresses, the table of sessions, and the rest | about 300 | |
| In all, measured | 1,593 | 972 |

Some of the 1,647 was the benchmark's error. It waited 10 s for handshakes to be forgotten, and a server remembers their numbers for up to 20 s. Both totals above are after 21 s.

The table of sessions stays a map from numbers. An `Index` would save 32 bytes more, but each probe would follow two pointers, and anybody can send a session number.
Deliveries cost what they did. In three alternating runs, 5,000 listeners with standbys took 2.47, 2.54 and 2.55 µs before and 2.65, 2.32 and 2.39 after; 12,000 through AF_XDP took 1.36, 1.31 and 1.31 against 1.42, 1.33 and 1.25.

The margin is thin. A `long` more in a seat costs 16 bytes, and names as long as a UUID would cost about 48, which is over the limit where the tables have just doubled.
