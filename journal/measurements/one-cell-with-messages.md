# One full cell with messages, with browsers, and rejoining

## Questions

One machine cannot play 200,000 listeners, so these need a real cell. They share one cluster of 45 machines.

1. Does a cell carry messages and a burst of reactions within the audio's limits, through its faults? What do they cost?
2. Does a cell with a fifth in browsers now get through its rejoin?
3. Do the rejoins with a killed leader, and with half of the servers replaced, now take under 3 s?

The first question was asked again on the later build, beside the same show without messages. These are all the runs.

## Messages

**Both runs failed, for reasons that had little to do with messages.** In the second, 200,000 listeners missed none, through six faults and a rejoin. It broke two limits of the audio, both after the rejoin, and so did the same show without messages.

| | [First](failed/one-cell-with-messages-1.json.gz) | [Second](failed/one-cell-with-messages-2.json.gz), on 33a2e239 | [No messages](failed/final-one-cell-0.6.0-6.json.gz), right after | Limit |
|---|---|---|---|---|
| Voice hosts' time that was stolen | 4 to 9% | 11 to 24% | 12 to 19% | |
| Messages missed | 385,180, all but 22 on one starved host | 0 | | 0 |
| A message's latency at p99, ms | 445; 157 on steady hosts | 181 | | Goal 250 |
| Worst error of a caption, ms | 723; 50 on steady hosts | 178; 87 on steady hosts | | Goal 40 |
| Reactions counted | 99.7% | 99.4% | | Goal 97% |
| Worst gap in a burst of reactions, ms | 1,516 on that host; 271 | 274; 272 | | 500 |
| Worst gap before the rejoin, ms | 3,930 on that host | 417 | 334 on a clean link | 500 |
| Worst gap after it, ms | 547 on that host | **721** | **562** | 500 |
| Worst listener's frames | **87.6%** | **94.6%** | **95.8%** | 99% |
| All frames | 99.91% | 99.98% | 99.997% | 99.9% |
| Rejoin, s | 1.7 | 2.8 | 2.2 | 5 |
| Voice servers' cores, from 72 to 135 s | 30 to 33 | 34 to 37 | 32 to 34 | |

The first run also handed 19 messages over up to 7.4 s late on its starved host, which the SDK has refused to do since. Its one wrong retained value was the judge's mistake.

By phase, messages and hands cost the voice servers 3 to 11% more CPU than the run after, and 7% at the median. That is one pair of runs on machines whose speed changes, so it does not prove the aim of 10%.

| Each listeners' host's longest in the second run, ms | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Gap with no fault | 183 | 202 | 228 | Both hosts had 4 cores stolen |
| Gap as all react | 130 | 196 | 344 | Its own host had 4.7 cores stolen |
| Gap as a voice server dies | 199 | 209 | 264 | Its own host had 3.6 cores stolen |
| Gap as a machine vanishes | 192 | 221 | 246 | Both hosts had 3 cores stolen |
| Wait in the rejoin | 2,625 | 2,715 | 2,841 | Its voice host had 3.5 cores stolen |
| Gap after the rejoin | 590 | 627 | 685 | Its voice host had 3.2 cores stolen |

With no fault, of the voice hosts' 160 cores 12 computed, 22 sent, 22 were stolen, 85 were idle and none waited for a disk. The rig and the network's tunnel had the rest. A frame typically took 56 ms, and the slowest 1% took 123.

**What stands in the way** is the gap just after a rejoin. Nearly every listeners' host has it, so it is the servers': one that is still seating a crowd on a slow machine is late with the audio of those who are in. That was not traced further.

## Browsers

[The run](failed/one-cell-with-browsers-4.json.gz) was void, and would have failed. A server's death cost at most 361 ms on a clean link, and a machine's loss 1.2 s.
In the rejoin a first frame typically took 1.3 s and the slowest 1% took 11 s. 2,482 joins had no answer in 10 s, and 514 listeners never heard again in the 13 s that were left. The voice servers had 205 threads waiting for a core, on hosts that lost a sixth of their time.

## Rejoins

[The run](failed/rejoins-one-cell-0.6.0-last.json.gz) failed. Its voice hosts lost 13 to 20% of their time.

| Seconds until the last listener hears | Before | Now | Target |
|---|---|---|---|
| By token | 2.6 to 4.5 | 3.2, 3.0, 1.9 | 2 |
| The directory's leader is killed | 5.9 | 3.3 | 3 |
| Half of the servers are replaced | 9.4 | 4.3 | 3 |
