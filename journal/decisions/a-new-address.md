# A new address, and a listener that wakes

All figures are simulated.

## The problem

A new address may cost two round trips and 200 ms. In 34 of 2,000 random schedules it cost up to 186 ms more, and in `new-addresses` standbys sent 1.2 to 1.7% of the audio.
Traces of single listeners showed one root. The listener took the silence for its server's fault, so the *standby* found the new address out, and played until the server had been shown it too.
That tied the gap to the wait for a mute server:

| Seed | Why the standby was late | Over two round trips |
|---|---|---|
| 190 | The server had said that it was busy, and so was waited for | 250 ms |
| 243 | The standby's handshake was under way, from the old address | 224 ms |

## The options

| Option | |
|---|---|
| Send audio to an address before it is proved | Saves a round trip, and breaks the rule that it gets nothing but a challenge. Not built |
| One nonce that every server of the cell accepts | A NAT that gives each server another port defeats it. Not built |
| Ping the server at once | Tried [before](roll-call.md#wrong-guesses): a server that is only late must answer everybody |
| Learn of it from the standby, and knock only after 170 ms | Kept the limit, but a 90 ms link took 350 ms where a test allows 300 |
| **Knock just after asking the standby, and after 172 ms at the latest** | Chosen |

A *knock* is a `Proof` that answers nothing. A server already ignored that at the old address, and challenged it at a new one, so the protocol is unchanged. One goes in each silence.
Any challenge explains the silence: the server is given time for its proof, and only it is asked for the missed frames.

| | Before | After |
|---|---|---|
| Worst over two round trips, random schedules | 386 ms, in 2,000 | 173 ms, in 107 new ones with address changes |
| The same in `new-addresses` | 165 ms | 163 |
| Standbys' share there, median and worst | 1.4%, 1.7% (10 seeds) | 0.09%, 0.35% (30 seeds) |
| The gap in `far-address-change` | 501 ms | 513 |

Once listeners also dialled a spare in a long silence, that share was 0.4% at the median and 0.7% at worst, in 50 seeds.

## Wrong guesses

We thought a datagram with no answer too cheap to matter. Sent exactly with the request for cover, it reached a paused server from every near listener, just before their standbys' audio reached them; it now waits 12 ms more.
And listeners with no standby sent both the knock and an early ping, which overflowed a paused server's socket. That ping is gone.

## Waking as the seat lapses

`frozen-applications` had one gap of 590 ms in 50 runs. The application woke 0.4 s after its lease's end, which the server had not yet acted on. It played the audio that was still coming,
took that for proof of its seat, and found out from the silence. Meanwhile it hung up on its standby, whose lease its last ping had just renewed.

A listener that sent no ping knows that the lease is over, and now dials as it wakes. One that did send a ping waits two round trips for the answer. In 60 runs the worst gap outside a freeze was then 200 ms, and the worst after one 573.
