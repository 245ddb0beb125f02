# A C library by translation

## The problem

iOS had no client, and a client is some ten thousand lines of failover, repair and playout that change in every round.
A prototype had shown that TeaVM 0.16.0 can translate the two machines to C, once two of its faults are patched. The open question was whether translation is sound enough to ship.

## The options

| Option | For | Against |
|---|---|---|
| Write the core again in C | Small and quick | Every rule twice, and parsers of strangers' bytes in C. Not built |
| Translate the machines, and write names, NAT64 and tunnels in C | No change to the SDK | The choice of way is 900 lines of policy, which would exist twice. Not built |
| **Translate all policy, and keep only sockets, TLS, threads and codecs in C** | One source. The C half has 1,000 lines and decides nothing | It rests on a translator with faults |

`Transport`, `Tunnel`, `DialOrder` and `WebSocketCodec` were split from the JDK's sockets for this. What TeaVM's class library lacks is supplied from below, by stand-ins, so that `protocol` needed only one new class, `Sha256`.
The race of a gateway's addresses, the saving of resumptions, and the stage's monitor have a second short driver, because the JVM's block on threads.

The core has one call in and one call out, each of numbers and bytes. Clock, randomness and Opus are among the calls out. So a run on the JVM can be written down whole, and a C program of 100 lines can demand the same bytes of the translation.

## What TeaVM got wrong

| Fault | How it showed | Mended by |
|---|---|---|
| Nested calls keep no order: gcc evaluates `ipv4(in.i32(), in.u16())` from the right | The first build never joined. The first replay pointed at the record | `OrderedCalls` |
| A monitor that is held during a collection is lost | A player failed after 6 frames | `NoMonitors` |
| A new array's length is not checked | **A speaker's damaged Opus packet crashed the player.** Fuzzing | `CheckedMemory` |
| `arraycopy`'s checks overflow; `ByteBuffer` has wrong checks around raw pointers, and `getLong(index)` moves the position | Reading the source after that crash | `CheckedMemory` |
| `distinct()` forgets between the parts of a `concat` | Fuzzing: a speaker asked one door too many | A stand-in |
| Base64 takes any text; UTF-8 takes overlong forms and swallows a byte | Fuzzing of tokens and resumptions | Stand-ins |
| `URI` throws for a host that ends in a dot | Fuzzing, at the seventh seed | `HostNames` |
| A greedy pattern takes 360 bytes of stack a character, so a long token overflowed 256 KiB | A test on a small stack | Possessive patterns; replays run on 48 KiB |
| Shifts, divisions and casts are C's; `clone()` overruns a `byte[]` | The prototype | `DefinedArithmetic`, and a patch of the output |

`TranslatorTest` compares a program of these quirks on the JVM and in C. It was seen to fail without the mends of arithmetic, monitors, `clone()` and `arraycopy`; the other faults were seen to fail a replay.

Is it sound, then? The faults fell into kinds that could each be closed whole. After the mends, the only translated code with raw pointers is the collector, `arraycopy`, `clone()` and our own bridge.
The collector gave no trouble: 25 traces replayed alike with a collection forced at every seventh allocation. The class library is the weak part, and a call of it that no trace reaches may still differ from the JDK's. So translation stays, with TeaVM pinned.

## Wrong guesses

- A failed look-up was first blamed on the layout of a `long[]`. It was a missing `return` in our own C.
- The stack overflow was first blamed on the pattern that reads JSON, which was rewritten for nothing. It was the plain `[A-Za-z0-9_-]+`.
- A test expected a listener to refuse a revoked standby. A standby is entered by ticket, on the word of a trusted server, so it is the nodes that cut a revoked one off.
- With all of clang's sanitizers, the core had not compiled after 135 s. The address sanitizer cannot see into its heap anyway, so TeaVM's own heap checks take its place, and the core is compiled in eight parts.

## What the traces found in the Java client

- Every first join idled for about 190 ms after its names had resolved. From start to first frame on loopback, the C example went from 209-255 ms to 19-37 ms.
- A player that joined amid a stage's mix played its own voice for 320 ms.
- A malformed receipt from a server made `resumption()` throw.
