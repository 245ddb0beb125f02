# The demo ended void on two cores

**Found by** a model-run trial of the release archive, as an ordinary user with no start cache. Three runs of five were void, since the simulated clients fell over 200 ms behind.

**Cause.** Nearly all of the lag is in the first second. The clients share two threads, and each stood still while its first client loaded the SDK and its ciphers, beside seven cold nodes.
The failing runs' records were not kept, so that this was their cause is inferred.

**Fix.** The demo first plays three seconds of a tiny scenario in the simulation, which loads the same code. Its scenario and its judge are as they were.

**Measured** on an idle host, with each run held to two cores, no start cache, and seven runs at a time. The builds took turns.

| Build | Runs that passed | Worst lag in the first second | Later |
|---|---|---|---|
| e8a1bd69 | 21 of 21 | 26 to 116 ms | up to 39 ms |
| 36061e2c | 21 of 21 | 4 to 19 ms | up to 38 ms |

That host was too quick to void a run. Another 42 runs without the fix passed there too, with up to 142 ms.

**Left.** At 9f21aca6, on two cores each, 3 runs of 20 from the archive were void, and 1 of 19 from a clone; one more lost a port to another test. Two of the four were beside other work, with clients about 300 ms behind in the first 5 s.
The other two ran at the same time as each other on an otherwise idle machine, and their cause is not known.

**Cost.** The rehearsal's time, before the cluster starts. It was not measured by itself.

**Test.** None: it would be a timed one.
