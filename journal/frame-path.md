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

## Memory

`bench fanout --memory` takes the live heap with 400 listeners and with 4,000, one run each:

| Object headers | A seat | A seat and a standby session |
|---|---|---|
| Ordinary | 1,050 bytes | 1,806 |
| Compact (kept) | 955 | 1,647 |

So a seat is within the limit of 1 KiB, but **a listener is not, once its standby on another server is counted.** Nothing in it is large. A session is about ten small objects, whose pointers take 8 bytes under ZGC:
the seat 184 bytes, its two keys 96, the session 64, the pass and the name 112. A seat adds about 270 for its claim at the directory. Getting under 1 KiB for both would take arrays of fields in place of
these objects, all through the voice server, to save 3 MB on a server of 5,000. We left it.
