# Whose silence is it: the relay's or the link's

## The problem

The judge took 20 ms off a gap for each frame that a listener's link was guessed to have lost. That was wrong both ways. A burst on the uplink, which swallows
the requests of a failover, excused nothing. A stall in the speaker's pause was taken off twice, and one before a last silence excused all that came before its end.
Bursts were counted in datagrams, so a client could end one by sending more, and the failover had been tuned to do so.

## What a burst's time is

A burst in time has a start and an end. A burst in packets has neither, since the model changes state only when something is sent.

| Option | Why not |
|---|---|
| 20 ms for each lost datagram | A client that repeats a request every 200 ms is charged 90% of the burst. Only repeating every 20 ms passes, which no overloaded server can bear |
| From the first lost datagram to the next that passes | One lost ping excuses the 3 s until the next, and a lost frame excuses the death of the server that follows it |
| **From the first lost to the last, and at most 20 ms more** | Chosen: the link lost all that it was given in that time, and the wait after it was the sender's |

These were weighed by reasoning; only the last was built. It is still kind to a slow sender, whose bursts stretch. So each case also runs with bursts in time, and
`gap_ms_as_heard` gives the gap with nothing taken off.

The two models differ enough to need both. With the failover in which the listener asks, the worst of seeds 1 to 4, in ms:

| Scenario | `gap_ms`, packets | As heard | `gap_ms`, time | As heard |
|---|---|---|---|---|
| phones-deaf-then-mute | 779 | 2,194 | 384 | 876 |
| phones-server-stalls | 680 | 811 | 368 | 846 |
| phones-in-tunnels | 1,143 | 2,904 | 736 | 3,415 |
| no-fault | 226 | 429 | 237 | 839 |

I had expected bursts in time to be the harder, since sending more does not end them. They are harder on the ear when nothing fails, and easier on the failover.

## One limit or several

A stall may cost 1 s, a second loss 2 s and anything else 500 ms, and a random schedule has all three. Taking the first two out of `gap_ms` would have
weakened every scenario that limits only that key. So `gap_ms` keeps them, and each part has a key of its own. A period keeps its longest gap for each situation, or a permitted one would hide a broken one.

## Two faults of the judge

**An address change read 20 ms.** The change set a mark that the next played frame cleared. On a far link that frame was already on its way, so the real gap of 681 ms came after it,
under `gap_ms`. The mark now lasts until a frame that was captured after the change is played.

**Some 45 `lost_acks` with 500 ms links and a vanished server,** in 6 of 6 seeds. No frame can be shown to be under 400 ms old on such a link, so the SDK gets its seat and stays
`JOINING`. It reports a lost server only from `LISTENING`. The judge took its silence for a claim to the seat, and the directory had rightly dropped the dead server's listeners.
A listener that has never been `LISTENING` is now owed no listing once a fault has happened. The run still fails, since nobody hears.
