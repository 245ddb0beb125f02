# The night on real machines, after the far registry's fixes

## Questions

1. In the simulation, the registry now finishes all of the night's 2,000 hand-offs a second across four regions. Does it on real machines, with hosts of its own? Only the full size puts that load on one group of five.
2. Is a broker that sheds its audio replaced, and are healthy ones left alone, on machines that really lose time?

A rehearsal on nine machines comes first, since the rig's clocks and trunks have changed.

## Answers

**No to both. The night was void, and worse than [the first](the-night-on-0.6.0.md).** It ran once, on 226 machines, with the far registry's changes and the replacement of slow brokers. The rehearsal had passed.

| | The first night | [This one](failed/night-0.6.0-2.json.gz) | Limit |
|---|---|---|---|
| Voice hosts' time that was stolen | 20% | 22 to 26% | |
| Listeners' time excused | 8.7% | 12.6% | 5% |
| Delivered | 96.1% | 76.9% | 99.9% |
| Worst gap, s | 28 | 85 | 0.5 |
| Hand-offs done in 5 s | 24.5% | 13.7% | 99% |
| Answers of 200; of 503 | 70,145; 1.24 million | 37,756; 1.28 million | |
| Deposals | 14 | 86, of which 59 for shedding | |
| Datagrams that brokers shed | 9.6 million | 46 million | |
| Clock error, ms; frames within it of being late | 42; 990 | 17; 77 | |
| Listeners who lost their seats | | 116 | 0 |

No frame was out of order, doubled, wrong or fenced, and no acknowledged write was lost.

**Replacing slow brokers fed itself,** and [has been taken out again](../decisions/a-slow-broker.md#what-real-machines-showed). It began before the show did.
That spoils the first question. Each deposal is a fence that hand-offs wait for, so this run cannot say what [the registry's changes](../decisions/a-far-registry.md) gain on real machines. They stay, on the strength of the simulation alone.
Putting two untried changes in one run of 325 core-hours was a mistake. A quarter of the night would have shown the deposals for a fifth of the cost.

## Where the time goes

| Each listeners' host's longest, s | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Arrivals: first frame | 51 | 76 | 90 | Its small room was silent; its host had 4.7 cores stolen |
| Gaps from 50 s, with no fault | 8 | 23 | 53 | Its voice host had 5.4 cores stolen |
| 200,000 arrive: first frame | 5.4 | 9.4 | 33 | Both hosts had 4.6 cores stolen |
| A region is lost: gap | 16 | 18 | 18 | Unheard until the end |

A frame typically took 158 ms from capture to play, and the slowest 1% took 281. A first frame typically took 242 ms, and the slowest 1% 2.2 s. The limits are those of the first night.

| Cores, from 50 to 58 s | Have | Stolen | Idle | The product: computing | In the kernel | The rig | Other |
|---|---|---|---|---|---|---|---|
| Voice hosts | 448 | 99 | 101 | 85 | 76 | 45 | 43 |
| Brokers, bridges, directories, registry and studio | 416 | 73 | 188 | 42 | 20 | 27 | 64 |
| Listeners' hosts | 736 | 145 | 342 | | | 205 | 44 |

Disks took one core of waiting. Standbys sent a fifth of the frames, since listeners asked for cover of audio that neither lane had.

## What stands in the way

The list of the first night still holds, but for the clocks. The brokers' threads waited for a core longer than they ran, so the next night needs steadier machines or fewer rooms for each broker.
