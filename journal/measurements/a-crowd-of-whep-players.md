# A crowd of WHEP players on one core

```sh
./stagecast bench fanout --crowd --client whep --servers 2 --listeners 10000 --transport xdp --frames-per-datagram 3 --warm-up 25 --seconds 8 -J-Xms1g -J-XX:SoftMaxHeapSize=1g
```

Two servers have a core each, and stand by for each other's players. Every player shakes hands, checks consent and reports, and about 200 on each server check every frame.
These are single runs on four cores of a virtual EPYC whose other cores were overloaded.

| Players, and as many standbys | Share of the core | Frames a packet | p99 | Frames heard | Held |
|---|---|---|---|---|---|
| 8,000, with a profiler and 35 s of warm-up | 0.65 | 2.86 | 59 ms | all | yes |
| 10,000 | 0.68 | 3.17 | 83 ms | all | no: it bundled more than three for part of the time |

At 8,000, the voice thread spent 43% of its time in the kernel's sending of audio, 18% on SRTP, and 20% on consent checks and reports. A packet cost about 4.3 µs in all, against an estimated floor of 2.1.
So 14,000 needs cheaper checks and a cipher that keeps each player's key schedule.
