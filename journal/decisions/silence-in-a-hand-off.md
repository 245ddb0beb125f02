# Silence when a server is lost in a hand-off

Figures are from the simulation. Fencing was to stay as strict as it was.

## The registry is lost after the promises

Both brokers had promised a deadline, and the wait was never committed, so the room was silent until there was a leader. A registry that was only slow gave 601 and 616 ms.
[We had argued](../bugs/floor/leader-and-broker-lost-in-a-hand-off.md) that some such moment must exist. That holds only if the other broker is lost too.

| Option | Why, or why not |
|---|---|
| A later first deadline | It slows every hand-off, and covers only a short outage |
| The brokers finish the hand-off between themselves | A new leader takes open notices back, and later grants share them. Both rest on no successor having spoken. Not built |
| The brokers let each other carry the holder on | Chosen. No successor has spoken, so those rules stand |

The registry might commit the wait while the brokers cannot hear it, and would then call the grant done with the old holder on the air. So a notice now passes only on one broker's word
that it has the wait. That costs two messages for each broker in a hand-off from a talking holder, and one more log entry in a `fast` room.

`tools/model/holdover.pml` has 68,054 states and no fenced frame, and finds its nine planted faults. Of 150 schedules of `drill fuzz --handoffs`, none is now over 500 ms, and the worst is 420.

## A far listener's server fails

A listener 200 ms away hears 280 ms of silence in any hand-off, and 350 when its server stops reaching it unseen by the cell. In either order they added up to 630.

| Option | Why, or why not |
|---|---|
| The listener asks for cover when it sees a hand-off coming | It doubles about 13 frames, and cannot help when the server failed first. Not built |
| The listener suspects its server sooner in a hand-off | By arithmetic, still 525 ms. Not built |
| The standby sends far listeners two frames unasked | Chosen. The worst of 21 moments is 400 ms |

The cost is two datagrams for each far listener in each hand-off. That shows in `drill fuzz --failover --handoffs`, whose floor changes hands about once a second and whose calm schedules limit the standbys' share
of the audio to 1%. These are the failures in seeds 1 to 140. The first two rows are of earlier builds than the others.

| Version | Hand-off gap, from a server that is mute or gone | Hand-off gap, other | Standbys' share (worst) |
|---|---|---|---|
| Before | 4 | 1 | 1 (1.2%) |
| For listeners over 100 ms away | 0 | 3 | 11 (2%) |
| Rationed to one hand-off in 5 s, after five ([patch](silence-in-a-hand-off.patch)) | 0 | 4 | 9 (1.6%) |
| For listeners over 140 ms away | 3 | 3 | 3 (1.1%) |

We kept the second at first, but it broke one limit to keep another.

## The listener warns its standby

A false request for cover costs a round trip of doubled audio, so a listener waits before it sends one. A warning costs at most the two frames, and only in a hand-off, so it can go as soon as the server is late.
Beyond 160 ms even that is too late for the holder's last playable frame, so that one is still sent unasked. Each row adds to the one above, and counts the failures in seeds 1 to 140.

| Version | Gaps over 500 ms | Standbys' share |
|---|---|---|
| Two frames unasked | 7 | 11 |
| Warnings | 13 | 2 |
| Servers end their bundles at the two frames, and listeners of busy servers and new standbys warn too | 5 | 2 |
| A warning lasts 200 ms, not 300 | 8 | 3 |
| The last warning allows nothing for jitter | 11 | 1 |
| The SDK holds no frame past its deadline, or until a hand-off's silence reaches 500 ms | 6 | 1 |

Any change moves the simulation's random losses, so small differences may be chance. Seeds 1,001 to 1,140 were not used for tuning. There the gaps went from 7 to 3, and the shares from 9 to 2.

Traces showed two causes that we had not guessed. A server that bundles six frames added up to 100 ms at each end of the silence. And the SDK kept frames behind a hole as if each had 400 ms to live,
so the holder's last ones expired while they waited, and the successor's first ones waited however long the silence already was.

One case is lost. If the holder stops at the call, no frame shows the listener a hand-off, so it warns only once its server is late, and no longer gets the successor's first frame unasked.

## What is left

Most of the other failures have a machine that loses many of its datagrams. One kind needs no fault: a second grant that comes just as the first successor's turn opens, across regions, for a listener 200 ms away. The two hand-offs' round trips
add up, to 520 ms. Giving that successor a full 400 ms would hide it if the successor speaks at once, and lengthen the silence if not, so we left it.
