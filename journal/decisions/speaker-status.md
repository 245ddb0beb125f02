# A speaker's status rests on what was said, not on what was missed

## Who has left

A roll call of several datagrams [counted only when all of them came](../bugs/listening/lossy-roll-call.md). At 20% loss `speaker_lost` took 18 s, and could be wrong.

| Option | Verdict |
|---|---|
| Each datagram names the range of speakers that it covers | Not built. The registry would track coverage for each broker, and once the census is sent as changes, a departure would wait for the next sweep: 14 s for 28,000 holders at 1,000 a call |
| Every line stands alone. A broker announces a departure in six calls, and the registry asks about any name that is overdue | Chosen |

A speaker is lost only when each of the room's brokers has called them absent since anybody last named them. Loss can delay that, but cannot cause it.
In `OnAirTest`, with 80 speakers and 20% loss both ways, all 30 departures are reported within 5 s and nobody else is.

Each line promises when the next will come. To send only changes, a broker can name a holder when their line changes and promise a longer wait. The registry's rule stays as it is.

## Who is late

A source is late once its frames have been over 250 ms old for a second, and until one is in time. The bound is the promised latency, and not the 400 ms at which frames expire,
because the node does not know the rest of the way. No margin can silence anybody, since late audio is forwarded unless a source that is in time takes over.
An application with the SDK is reported as late but keeps the air: it would stop sending if it lost the air, and so never show that it had recovered.

## Who is unprotected

A lone stock encoder sends to one address, so nothing in the relay can cover for that machine. Each source names its node in its hello, the census lists the nodes that have brought a holder's audio in the last second,
and the registry counts their machines. A backup that is connected and sends nothing does not count.
