# Safety rules could be switched off, and their tests still passed

**Found by** a run of all 187 mutants on ea81f478, each stopped at its first failed test. 180 were caught.

**How it showed.** With each of these patches, the tests that it names passed. The rules themselves were still in the product.

| Mutant | Cause | Test that now notices |
|---|---|---|
| `deadline-one-leader` | Brokers now make their deadlines final within 4 ms in the simulation. The test's stale leader spoke after 50 ms, when a second rule refused it anyway | `NoticeTest.letsNoOtherLeaderMoveADeadline`, which also speaks after 2 ms |
| `join-behind-a-bridge` | Bridges push entries at once, so no test had a voice server that knew of a newer catalog and lacked it while a join waited | `StaleCatalogTest.norDoesOneAfterWhichOnlyTheBridgesGetTheNewRoom`, which is new |
| `quiet-wait` | The patch removes the wait after a cut-off broker's lease, and the named tests had no such broker | `HandoffTest.answersARevocationOnlyWhenACutOff…`, which is new |
| `notice-probe` | A broker now holds over alone, so a needless promise no longer silences a near listener. It still cuts frames' lives short for a far one | `NoticeTest.asksForNoPromiseWhile…`, which also judges the far listener |
| `restored-without-seat` | The directory now guards a cell's seats too, and the test had no full server in a cell with room | `SoldOutTest.norMoreThanAServersSeats…`, which is new |
| `stage-lead-in` | The named random stages do not notice it. Why was not traced | `StageLinksTest.voicesHearEachOther…`, which the patch now names |
| `checkpoint-read-first` | The named tests have a replaced device come back, which another rule also keeps out | `SourcesTest.aNewDeviceIsNotEndedThough…`, which the patch now names |

**Fix.** The tests above. Each was seen to fail with its patch and to pass without it.

**Cost.** None in the product.
