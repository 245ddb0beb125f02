# A crowd's requests for help kept a resumed stampede from ending

On 44 machines, 180,000 of 200,000 listeners resumed within 2 s, and the cell then never recovered. The queue between hosts grew to 3 s, and each listener sent 15 to 20 datagrams a second, against 0.7 at rest.
The simulation had passed, because its network had no limit.

The first guess was audio that went to both the old and the new address. With 1,200 simulated listeners on a network of limited datagrams, that lasted under half a second. What kept the queue full was the listeners themselves, in two ways.

1. A listener that joins through a queue reads its server's clock through it, so its audio looks too old. It took that for a failed server, and sent quick pings, requests for cover, and hellos to its spare.
2. The SDK recognised a jam only by late audio. With the queue on the way to the server, audio is prompt, and each reordered or lost frame drew requests at the full rate, though no answer could come in time.

Until all 1,200 hear, by the network's capacity over what their audio needs:

| Change | 2 times | 1.4 times |
|---|---|---|
| None | over 4 s | 6 s |
| `Settling`: no requests for help after a late join, while the server is heard | 0.9 s | 3 s |
| And a resumed listener waits 210 ms for its own server before it probes others, not 75 | 0.6 s | 2.5 s |
| And the server bundles six frames at once in a stampede ([the patch](settling-after-a-join.patch)) | 0.6 s | 1.5 s |

The last was left out: it helped in one case of four, and adds a rule to the server's pacing. It is the next thing to try. The table was measured before `Ration`.

`Ration` answers the second cause. With requests delayed by 400 ms to 3 s, a listener sent 25 to 31 datagrams a second for good. It now sends 2 to 5, and plays as many frames.
It takes two slow round trips to begin, so that a link's stall does not switch off repair. A listener that has no seat yet still sends 5 a second against a queue of 3 s.

A restored ticket is also no longer dropped when its hello goes unanswered, since overload then turned the cheapest joins into the dearest.

## A queue in front of one server

`Settling` at first kept a listener from its standby even when only the path from its own server was slow. A queue of 450 ms that began within a second of the join cost 8.1 to 8.7 s of silence, against 0.15 s without the rule.
A settling listener that hears nothing now pings its standby once, and a prompt answer ends the settling (`SettlingTest`).

It still costs some repairs. With settling off and on, 40 listeners who had just joined slowly missed 120 and 305 frames in 5 s when one server lost 30% of its datagrams.
With round trips of 300 to 460 ms and 3% loss, they missed 4,600 and 9,400 of 24,000 in their first 12 s. On links of up to 200 ms plus jitter it made little difference.
