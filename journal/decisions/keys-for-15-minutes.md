# Idempotency keys are kept by age

## The problem

The registry kept the last 2.3 million keys. At 10,000 writes a second that is under four minutes, and a later retry applied twice unless its key was a UUID of version 7. Backends use version 4.

## The rule

A key is forgotten only after 15 minutes, and new writes are refused before that. That takes nine million keys at 10,000 writes a second.

| Question | Options | Choice |
|---|---|---|
| What is kept | Answers too, at 40 bytes or more each; or 8 bytes of the key | The key. Answers would take 360 MB, and three times that during a snapshot. So a retry after 200,000 other writes gets 422 |
| How it is stored | Sorted blocks of 65,536, as before; a hash set; or 65,536 buckets that are replaced on each write | Buckets. A look-up in blocks would be 140 binary searches, and a hash set must be copied for each snapshot on the thread that runs barriers. A bucket is one scan of about 1 KB. These are estimates: only the buckets were built |
| Whose clock | The writes' wall times; each member's monotonic clock; or logged ticks | A tick every 5 s. One fast wall clock would expire every key, and a member's own clock starts over with it, so a full registry would refuse writes for 15 minutes after a restart |
| When to refuse | When the memory is full; or at a steady pace as well | Both. With the limit alone, a flood of 30,000 a second fills it in six minutes, and then every small room is refused for nine |
| Whom to spare | A share for each room; or a reserve for large rooms | The reserve, of 500,000 keys. Among a million rooms that write little, a share protects nobody |

That 422 has an error of its own, `answer_forgotten`. It first shared `request_id_reused`, which means that nothing was done, so a backend could not tell an applied write from its own bug.
A drain or a removal under such a key was also judged afresh, and could be refused though it had been applied. A bit for "applied" in each entry would be free,
but the entry has no checksum of the request, so it could vouch for a different write under a reused key. A read has no such doubt.

Each member decides by itself and logs no refusal, which would use up a key. Members may overshoot the limit by their open calls. That costs memory and never a key.

The limit follows the heap that the catalog leaves, so no existing registry needs more memory. A room is large from 1,000 listeners, which are counted only when a write would otherwise be refused.

## Measured

`KeyBudgetTest` takes 11.4 million writes in 19 simulated minutes, with the wall clock stepped by an hour, and refuses none. That ran in 46 s on one shared core, about 4 µs a write with a log in memory.
The snapshot of about 75 MB that nine million keys make was not timed on real disks.

## The exact rules in 0.4.0

**Every key is remembered for at least 15 minutes.**

| The first try is | The retry |
|---|---|
| Among the last 200,000 writes ([fewer with very long names](../../docs/limits.md)), which is 20 s at 10,000 writes a second | Changes nothing, and gets the first answer again, even if that was a refusal |
| Older, but its key is still remembered | Changes nothing, and gets 422 `answer_forgotten` |
| Over 15 minutes old | May be applied again, though about the last two million keys are kept whatever their age |

The registry refuses writes with 503 `overloaded` rather than forget a key early. It can remember 10,500 writes a second with 200 MiB of heap [to spare](../../docs/sizing.md#memory), which a 1 GiB heap has by default. With none to spare, it can remember 1,700.
