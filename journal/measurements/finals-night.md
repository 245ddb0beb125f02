# Finals night and hand-offs, by thread

The real runs had a fresh virtual machine with 32 AMD EPYC cores, on a shared host. *Stolen* is how long its cores waited for the host's, added over all cores. Every run is here.
Build 1 is 044cbcec. Build 2 adds the broker's queue of openings, the unpacked floors and BoringSSL. Build 3 adds the rest of [the changes](../decisions/cheaper-hand-offs.md), but for the holders' mailbox. Build 4 is a4177e87.

## `finals-night.toml`

| Build | Verdict | Delivered | Worst gap, ms | Clients' lag, ms | Stolen, s |
|---|---|---|---|---|---|
| 1 | Void | 99.67% | 1,162 | 202 | 31 |
| 2 | Void | 70% | 9,390 | 994 | **457** |
| 3 | Void | 59% | 14,359 | 1,524 | **990** |
| 4 | **Passed** | 100% | 351 | 186 | 2 |

The last had a p99 of 126 ms, and its longest silence at a hand-off was 277 ms. Its host was also the quietest, so the pass cannot be credited to the changes alone.
Its gaps over 200 ms came every 6 s while listeners joined, and none came after second 38.

In the first run, the four faults cost gaps of 255, 130, 153 and 330 ms. The limits were broken between seconds 30 and 36, before any fault, as the last listeners joined. The cause was not found.
That run used 25 to 29 cores: 7.2 for the clients, 6.9 for voice servers, 4.6 for brokers, 2.5 for the registry, 2.2 for directories and 1.9 for bridges. Compilers took 2.9 of those.
The busiest bridge's thread was 19% busy, and 50% at its peak, so more threads for bridges would not have helped.

## Hand-offs

`bench handoffs --rooms 50000 --rate N`, measured for 11 or 12 s. Every run that ended kept one leader.

| Build | Offered | Completed | p99, ms | Leader's thread | The final: grant p50 and slowest; join p50 and slowest, ms; frames lost | Stolen, s |
|---|---|---|---|---|---|---|
| 1 | 5,000 | 4,490 | 727 | 90% | 535, 568 | 28 |
| 1 | 15,000 | 2,971 | 2,591 | 73% | 640, 853 | 28 |
| 2 | 5,000 | 5,000, held | 609 | 87% | 473, 565; 18, 250; 0 | 6 |
| 2 | 8,000 | 5,542 | 785 | 95% | 511, 565; 27, 202; 0 | 2 |
| 2 | 21,000 | 3,195 | 1,541 | 74% | 669, 790; 107, 507; 0 | 2 |
| 3 | 5,000 | 849 | 3,271 | 18% | 1,119, 1,301; 16,847, 19,599; 0 | **858** |
| 3 | 8,000 | 6,042 | 1,241 | 78% | 496, 503; 26, 1,024; 0 | 49 |
| 3 | 21,000 | Cut off at 95 s | | 67% | | **541** |
| 4 | 5,000 | 5,000, held | 485 | 76% at most | 462, 485; 16, 36; 0 | 0.3 |
| 4 | 8,000 | 7,392 | 668 | 97% at most | 502, 559; 25, 71; 0 | 0.4 |
| 4 | 20,000 | 6,844 | 710 | 95% at most | 493, 506; 28, 141; 0 | 0.3 |

The runs at 8,000 and 20,000 had `--talking 6000`, so the last is not like for like with those at 21,000. At 15,000 and 21,000, the whole machine was busy: 29 of 32 cores, of which 7,200 rooms' speakers and brokers took 15.
The starved run at 5,000 printed `wrong=2771`, and its reasons were not kept. In a starved run elsewhere, those that were read all said that a holder never got to speak. All other runs had `wrong=0`.
Such holders are now counted apart, as `silent_holders`. In two later runs with 500 talking rooms, every process was stopped for half of the time, in random spells of about 0.2 s.
Only 3 or 4 hand-offs finished each second. No answer was wrong, none of 292,000 checked frames was fenced, and every holder spoke in the end.

`--rooms 5000 --talking 5000 --rate 200 --broker-cpus 31` put the ten brokers of the small rooms on one core, in build 2. They admitted 34% of the frames.
The final lost no frame. Its joins took 14 ms at the median and 114 at most. Its grants took 500 ms at the median, but the slowest took 1,944 ms, for a cause that was not found.

## Hand-offs across four regions

These are simulated, with the regions of `finals-night-full.toml`, which are up to 220 ms apart. The holders talk on.

| Rooms | Faults | Worst silence, ms |
|---|---|---|
| 333 | none | 528 |
| 5,000 | none | 597 |
| 250 | a broker dies after it was asked for its promise | 897 |
| 5,000 | the registry's leader dies | 1,227 |
| 50,000 | a bridge dies | 798 |

The last row is the scenario itself, in build 2. It met every other limit, with a worst gap of 249 ms and a p99 of 168 ms. It took 69 minutes of CPU time and 9.3 GiB, in 42 minutes on a busy machine.

Traces of single rooms show three causes.

1. The wait reaches a broker over 400 ms after its promise. A holdover is asked for at 300 ms, and its answer takes 200 ms more, so the holder is cut off first. Asking a round trip earlier should mend that, but makes each far hand-off longer.
2. The successor starts one round trip between registry and broker after the deadline, since neither trusts the other's clock.
3. With one lane left, the holder's last frames and the successor's first each cross the ocean twice.

By arithmetic, mending the first two would have left about 740 ms when a broker is lost, and the second would make fencing depend on the registry's wall clock. Nothing was built.
These runs came before successors were told of their turn a round trip early, which shortens the third. With that, the run of 250 rooms gave 671 ms.

### Asking for the holdover earlier

These are later runs of the same scenario, cut to 251 rooms with 60 clubs in each region, with one seed. They give the silence between two speakers over all listeners, in ms.

| Change | Faults | Median | p99 | Worst | Rooms over 500 |
|---|---|---|---|---|---|
| None | none | 184 | 511 | 595 | 4 |
| **The holdover is asked for a round trip earlier** | none | 252 | 379 | 652 | 2 |
| None | the scenario's | 236 | 593 | 648 | 11 |
| **The earlier holdover** | the scenario's | 262 | 482 | 598 | 5 |
| A first deadline of at least two round trips to the registry, up to 400 ms | the scenario's | | | 768 | 4 |
| Both | the scenario's | 277 | 476 | 535 | |

The earlier holdover was kept. Without it, a slow registry cost 220 ms of silence between far brokers, and an answer that came too late to help still held the successor back. With regions 40 to 150 ms apart, the worst silence stayed at 217 ms.
The worst cases without faults have a holder who pauses as the brokers promise, and so gets a short deadline.
The later first deadline was left out. It still misses 500 ms, and it is not free: the countdown's trip comes on top of it, and a broker cannot tell a pause from a holder who has stopped.
