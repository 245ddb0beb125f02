# The cost of a join

The aim was 200 µs of a server's CPU and two round trips. **Both are missed.** A warm server in a rush spends 267 µs, and a join takes three or four round trips.
What a stampede pays is another figure, and fell further: a server's first joins cost about 1,030 µs, and now 700.

## The floor

A listener that starts afresh has a URL and a token, and nothing else. That is also what a drill's `rejoin` does.

| For one join with its standby | Work | At least |
|---|---|---|
| The server's curves | X25519, the token's signature, the receipt's | About 120 µs with BoringSSL on a quiet core; 165 on a crowded one |
| The servers' datagrams | Six to eight each way: up to three `LOCATE`s, a probe, two hellos and two pings | About 30 µs, at 4 for a pair |
| The servers' hashes and ciphers | Some 25 HMACs and ten seals | About 15 µs |
| The directory | A share of a batch | 14 µs of its time, at 72,000 commits a second |
| The client | Two X25519. Certificates are checked once for each server | 168 µs in Java, 98 with BoringSSL, on the crowded core |

The crowded figures are measured, and the others are estimates from profiles. So the floor of this handshake is near 170 µs, and 200 would leave 30 for everything else.

**A rejoin without public keys** exists where it can. A listener that is still running shows its ticket to any server of its cell, a new process included, and no curve is touched.
Another cell cannot take that ticket without sharing a secret with the first, which is what isolation forbids. A client that starts afresh has none to show.

## What a stampede really paid for

I expected the curves. But in a server's first 15,000 joins, at 1,250 a second on two cores, the threads took this many µs a join:

| Joins | Optimising compiler | Worker | Loop | Quick compiler |
|---|---|---|---|---|
| The first 5,000 | 541 | 235 | 238 | 77 |
| The second | 491 | 218 | 179 | 15 |
| The third | 179 | 215 | 165 | 11 |

A server of a full cell has seen 5,000 joins when its first stampede comes, which is just where the compiler's thresholds lie. It then spends 6 s to make a join a tenth or so cheaper. No method stood out:
the time went to JSON, the JDK's providers and our own dispatch.

| Option | Result |
|---|---|
| The quick compiler alone | 714 and 567 µs in all, against 1,172 and 961. It would slow every delivery |
| The optimising compiler at a low priority | Written, and dropped untried under load. It is the [inversion](../decisions/a-survivor-stands-still.md#finding-it) that stopped survivors for 100 ms |
| A file of compiler directives that excludes the join's classes | 918 and 601. It needs diagnostic options |
| **`MaxNodeLimit` of 1 for those classes** (`lib/compiler.txt`) | Kept: see below. It is a list of names, so a test checks that each still exists |
| Also lowering their thresholds to a tenth | No gain that showed through the noise |
| Amazon's provider for Ed25519 | 69 µs for 117 on the crowded core. But it takes 240 ms to load, which a new server's 5,000 joins only just repay, and it has no X25519 |

## Each change

A quiet machine, with old (2bfbd96) and new (3560082) in turn, three times. `bench joins --rates 1250,1250,1250,3000,6000 --seconds 2` had two cores for the server, and `bench start` three.
The middle column is the new build without the file. Medians, with ranges:

| | Old | Less code | And the compiler's file |
|---|---|---|---|
| µs a join, for joins 2,500 to 5,000 | 1,030 (926-1,229) | 948 (872-1,077) | 696 (630-722) |
| For 7,500 to 10,000 | 697 (602-808) | 672 (602-714) | 525 (482-675) |
| Warm, at 1,250 a second | 408 (360-421) | 384 (350-385) | 400 (376-405) |
| At 6,000 a second | 307 (267-334) | 250 (245-277) | 267 (264-278) |
| A new server: 5,000 hear, s from its exec | 3.43 (3.10-9.56) | 3.02 (2.88-3.91) | 2.97 (2.83-3.24) |
| Its CPU until then, s | 8.5 | 7.6 | 7.1 |

So the file costs a warm server about 15 µs a join. "Less code" is several changes that I did not time apart: tokens split by the JDK with their header parsed once, BoringSSL's engines kept for each thread,
and the fewer repeats below. The benchmark's clients also took to BoringSSL, which may account for part of the fifth row.

These benchmarks have one server, so two more changes do not show in them, and were not timed. A ticket's hello is opened on the loop, since its few hashes cost less than the hop to a worker.
And drawing a spare took a secure random number for each server of the cell, at every ping.

## Asking doors

On real machines, doors got 2.5 to 4 questions from each client in a stampede's first half second. The rounds asked one door, then two, then three, just while the doors were 200 to 400 ms behind.
The same rule failed the opposite case. After five rounds it paused for up to 3 s, and a link whose bursts are counted in packets stays in a burst until enough have been sent. One newcomer in 4 of 1,650 runs never got in.

Both want a steady pace, so a client asks one door about every 150 ms and never pauses in silence. A probe is not repeated sooner than the door has just answered.
**The price:** where half of the doors are dead, the slowest client finds a server within 380 ms and no longer 150. And a cluster that is down gets six questions a second from each client, falling to two in 20 s, where it soon got under two.

Three refusals were wrong:

- A server with no seat gave turns although its neighbours had seats, so the last seat of a cell could go unfound. It now sends the client on.
- A server that had just started knew of no other, and called its half-empty cell `UNAVAILABLE`. Steady joins through nine kinds of fault found this, in 16 of the 16 runs with a restart. It now takes two doors to say so.
- Pauses doubled with each refusal, so a stampede's last 1% slept through the opening of new servers. They now grow with the time spent searching.

## Not built: two round trips

A door could make the offer for the server that it names, as a server [vouches](../../docs/protocol.md#handshake) for its listener at a standby. That saves the probe. It needs each server's certificate and clock at every door,
and a `LOCATE` of about 700 bytes. A join would take two round trips only when its first door is in the right cell, which is one time in six.

It would not help a stampede. The probe is where a busy or dead server is found out, before the client has paid for a key exchange and before a hello may have taken a seat.

## With the admission queue and resumptions

The aims were half of 0.3.0's CPU for a join by token, and a fifth for a resumption. **Both are missed,** and no work went into the token's path.
`bench joins --rates 2000,2000,2000,2000 --seconds 2` ran twice on each build, in turn, with one core for the server on a busy machine. These are the µs a join of each run's last two rates. With tokens the core was mostly full, so they are rough.

| 0.3.0, by token | Now, by token | Now, with `--resume` |
|---|---|---|
| 483, 325, 574, 331 | 569, 565, 479, 526 | 155, 172, 203, 164 |

In a profile of joins by token, the curves took 40% and system calls 22%, and nothing else stood out. Halving therefore needs a cheaper check of the token's signature.
Tables precomputed for the issuer's key should save about 30 µs, but would mean writing Ed25519 ourselves, so we did not. In a resumption, the receipt's signature is 10% and system calls are 21%.

## Wake-ups, and a table for the issuer's key

A profile of joins by token at 2,500 a second, on two cores of a busy machine, put the curves at 28% (the token's signature 16, X25519 8, the receipt 4), and sleeping and waking at 20%.
Datagrams took 10% and the compilers 10%. A join went to a worker three times, and each result woke its loop. Two changes followed.

- A loop hands all the jobs of a turn to one worker, which wakes it once for a millisecond's results. It also wakes other loops once for a batch of datagrams or mail, and not for the first of them.
- `Ed25519Verifier` keeps tables of the multiples of the issuer's key and of the generator. By itself a check takes 28 to 34 µs, against BoringSSL's 53 to 60 in the same loop. The tables take about 100 ms of a cold process, so they are made after 500 checks.
  It adds points itself, on Bouncy Castle's field arithmetic. That was declined before. It handles no secret, and its test compares it with the library's signatures.

`bench joins --server-cpus 0,1 --seconds 2 --rates 3000,6000,6000,6000` ran once on each build, on 32 idle cores. The two changes were not timed apart there.

| | µs a join at each rate | Joins a second at the last |
|---|---|---|
| Before | 1,227, 874, 549, 447 | 4,250 |
| After | 481, 303, 245, 273 | 5,966 |
| Resumptions at 6,000, before | 273, 139, 137 | |
| After | 234, 170, 135 | |

The tables were then taken out again, and are kept as [a patch](the-cost-of-a-join.patch). They saved about 25 µs of 260. That is too little to let curve arithmetic of our own decide who gets in.
