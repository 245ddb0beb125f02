# One admission queue for each thread

## The problem

Ten mechanisms limited joins, and none of them kept a client's place. A busy server told the client when to come back, dealing turns at a fixed 2,500 a second whatever its real rate, and then judged it afresh.
In the run of one full cell, servers dropped a million datagrams as `busy`. The last thousand listeners sat out a single wait of 5 s, which a server gave once its turns were used up, while other servers had seats.
Nothing put a displaced listener before a newcomer, or kept one host with good tokens from taking every turn.

## What was built

`AdmissionQueue` keeps the hello, unopened, and answers it when its turn comes. A released client already accepts a welcome while it is waiting out a `BUSY`, so it gains too.
The queue's length is set by time: one second at the rate that it measures while it is not empty. The doors get its state in the load reports, in place of a share that a controller steered.

It replaces `Intake`, `Turns`, `TurnedAway`, the queue and the time limit in the mesh's `Handshakes`, the count of checks in `Admission`, and the rule that late audio refuses every join.
Two limiters stay. `Repeats` stops one token that is shown from many addresses, which fairness between hosts cannot. TLS handshakes come before any token and run on other threads, so they keep a queue of their own, of the same `FairQueue` class.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Hold the hello, or deal return times | Return times need no memory, but each is a guess, and repeats and raced probes inflate them | Hold it. The worker never idles, and a probe costs no state |
| How a server knows that a listener is displaced | Open the hello and check its receipt; or believe a bit in the probe | Believe it. Opening is the cost that the queue rations. A liar gains only its place, still needs a good token, and shares its host's turns |
| The wait for those who get no place | Always the queue's length; or a virtual queue that counts them too | The length, growing while under a quarter of those who ask get in. The virtual queue is what gave the 5 s. Growing with the time for which the queue had stood was built first, but cannot tell a slow stampede from a flood |
| Late audio | Stop; or trickle | 100 a second, which closed [a known issue](../bugs/joins/late-server-delays-joins.md) |

**The doors' share first fell in a straight line** from half full to full. Reports are 200 ms late, so at ten times the capacity that oscillated, and the servers of `JoinFloodTest` completed 87% of their peak where it asks for 90%. A square still swung between 0 and 80%. It now falls exponentially, which makes the gain of the loop the same for any size of flood.

## What it gained in the simulation

20,000 listeners of four servers rejoined by token, with `datagram_cost_us = 3`, once on each build. All heard after 0.98 s, where they had taken 1.98. With half of the servers replaced it was 1.54 s, and had been 2.72.
The later build also has the shards and the client's raced probes, which we did not time apart.

## A full cell of real machines was no quicker

On virtual machines that lost 10 to 40% of their time to the host, the three rejoins took 6.5, 7.7 and 13.8 s, and servers still answered `BUSY` a million times. The run was void, since its listeners lagged.
In the plain rejoin 97% heard within 3 s, with the voice hosts 85% busy, of which 55 points were there before it. So the bulk is bound by CPU, and much of that goes to audio for sessions that nobody hears any more.
The records do not say where the last listeners waited. These changes followed, and none has been run on such a cell:

- A server that is short of CPU or network now sends its queue on, as one without seats does. It had kept those joins for up to 2 s, and seven of the twenty hosts had reported a full network.
- After a rush, a seat whose ping is overdue is challenged, and gets no audio until it answers.
- A replaced seat's standby is told directly. The word to all peers carries 80 seats a second, and had dropped 190,000.
- `admission_ms_total` says why queues stood.

`FullCellTest` with half of its servers replaced takes 6.4 s. Its survivors run out of seats at 4 s, and the new servers need until about 5.8 s for the 300 who are left, so no queue can meet its limit of 5 at that cost of a join.

## Freed seats in a sold-out cell

The queue orders only those who reach it, and a sold-out cell's doors send nobody there. So freed seats went to whoever asked first, and displaced listeners waited behind newcomers.
Doors now count the displaced whom they turn away, share the counts in the load reports, and keep that many seats from newcomers for 3 s.

Counting only refusals was not enough: 7 of the 10 in `SoldOutTest` got a seat. Once a seat is kept, the door refuses none of them, and those who lose the race for it were not counted.
So they go on being counted while seats are kept and at most a tenth of the cell is free. All 10 then get one. The tenth bounds what false claims can keep empty for longer than 3 s.

## Details as of 0.6.0

The manual gives what an operator needs. This is the fuller account.

### The admission queue

Joins wait in a queue at the voice server, so that a crowd cannot disturb those who already listen.

- A listener who has lost a seat, or who restores a resumption, goes before newcomers. A connection to a standby is never queued.
- The join that was last heard from goes first, so abandoned ones wait behind live ones. A host that floods the server waits behind itself.
- No join waits over 3 s in one queue. It is sent to another server sooner if that would be quicker.
- A client is told to come back later only if the whole cell is busy or full. It returns in 0.25 to 1 s, or up to 5 s in a flood.

A full server still admits a listener who shows a receipt or a ticket of its cell, if the cell holds that listener's earlier seat.
An app that has only a token asks each full cell once. A silent listener keeps its seat until its lease ends, or for about a second if many others have just said goodbye and newcomers wait.
If most pings stop during a rush, audio waits until each listener answers.
