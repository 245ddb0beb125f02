# A second review of the tests that were changed for 0.6.0

This model-run review wrote none of the changes. It read every change to an existing test, scenario, rule of the judge, mutant and promise from b11be79c to ab1c3002, and so goes on from [the first](review-of-changed-tests-for-0.6.0.md).
It ran the earlier form of a test where it says so. It ran no browser, no real cluster and no mutant. No test that passed has been marked as a known issue, no seed has changed, and no scenario's limit.

*Forced* means looser, because of a redesign whose cost the changelog states. *Eased* means looser with no such need.

## Eased

| Change | Verdict |
|---|---|
| The browser tests recognise speech by spectra, whatever its pace | Eased in pace, and stricter in what is said. Partly restored, [as below](#recognising-speech) |
| The tests' WebRTC speaker has a microphone that fills in what Chromium's fake one drops | Eased: the workload changed after a failure. It avoids [a known bug](../bugs/speakers/tiny-breaks-pass-for-a-queue.md), which `RtpStreamTest` still shows. The known issues now name browsers there |
| [A stall of a speakers' host is excused](a-speakers-host-stalls.md), and `StalledHostTest.aSpeakersLagIsNotExcused` went | Eased, and stated in the changelog. A run that was void can now pass, and the relay no longer gets the stalled speaker's burst. Only the watchdog decides, it shares the 5%, and the new cases show that unseen time counts in full. Not restored, since the old rule failed nothing and left a night with no verdict |
| With four regions or more, the rig runs both lanes and a spare in each | An easier layout, which the manual now asks for. Talk across four regions went from 80% to 99.6% [with twice the brokers](../bugs/floor/placement-ignores-distance.md), so that is no gain of the product. The far phone is still a known issue. `final.toml` and `push.toml` have three regions, and are untouched |

## Recognising speech

Each figure is how many of 12 stretches were accepted. The new measure does not judge about two of them, for their pauses.

| The speech | Loudness, as before | Spectra | With the pace bounded |
|---|---|---|---|
| As it is | 12 | 10 | 10 |
| Each frame twice | 0 | **11** | 0 |
| Every other frame skipped | 0 | **8** | 0 |
| One frame in five skipped, or repeated | 0, 0 | 11, 10 | **11, 10** |
| One frame in five silent, or in three | 11, 5 | 10, 7 | 10, 7 |
| Frames swapped in pairs | **8** | 0 | 0 |
| Noise of the same loudness | **12** | 0 | 0 |
| The other voice beside it, at half the level | **12** | 0 | 0 |

The pace of the whole must now be 0.6 to 1.4. The 58 real recordings that were judged have 0.92 to 1.26, and all still pass. So a player that skips one frame in five cannot be told from one on a busy host, and only the tests of gaps and of frames' numbers can catch it.
The old measure was not put back, since it refused the right speech of 0.5.0 too.

## Caps

The three classes now put their room in `cell-1`. Left alone, it lands in `cell-2`. We ran their earlier forms, and today's with the room in `cell-2`. Three cases pass only because of where the room is.

| Test | Its earlier form, on this build | Verdict |
|---|---|---|
| `RoomLimitsTest.aRoomKeepsItsSeats…`, where a directory and the registry's leader die | Fails if that is the room's own cell. Newcomers had a seat within 12 s of the fault, and the last now waits 23 s | Forced, but the changelog lacked it. It is there now, and `CapThroughFaultsTest.aRoomWhoseDirectoryDies…` allows 30 s |
| `CapThroughFaultsTest.aRoomTakesNewcomersAfterARestart…`, which lost its mark as a known issue | Still fails: with no registry, only the room's own cell can take newcomers | Half mended. The other half is a known issue again, `alsoIfOnlyAnotherCells…`, and is in the changelog |
| `norDoesItKeepItsCellsShareFromGrowing`, for newcomers | Passed, and now fails: a cell frees no seat while one of its servers is cut from its directory | Forced. The known issue had grown to cover it, but the changelog lacked it. It is there now |
| `aRoomFillsThroughAnElection…` and `aServerThatIsCut…` no longer say in which cell listeners sit | 3 cases fail, on that alone | Forced |
| `SeatGivenAwayTest`: a cell that was taken for dead keeps no seat, even one that nobody took | 5 cases fail | Forced. The changelog named stock WHEP players, and now names plain WebSockets too |
| Its four cases with newcomers in `cell-2` went | They fail, since that cell has no quota | Forced |
| It waits 3 s for a seat to come free, and not 1 | Fails | Forced |
| `theCapHoldsAcrossCells…` kills the room's cell | | As strict |
| Cases about shares that are given back, such as `aNewLeaderDoesNotFill…` | Pass | They now test one cell. A room of several quotas has `QuotaPlanTest`, one case of `QuotasTest` and `drill fuzz --caps` |
| Six mutants went with the shares, and `cap-refuses-movers` was remade | | Six new ones plant faults in the quotas |
| `docs/promises.md`: the cap comes before P10 | | A weaker promise, forced |

## The rest

| Change | Verdict |
|---|---|
| `MixTest`'s random bytes have a second voice, and need 299 blocks where they needed 291 | As strict about the mix going on. The earlier form gives 287, since libopus decodes more of that noise to silence |
| `MixerThreadsTest` went | As strict: `SupervisorTest.aWorkerThatCannotStart…` |
| `PlannedMoveTest`, from 4 to 6 mixes. `StageRulesTest`, and the console's test, from 4 to 12 voices | As strict, at the new limits. Each way of ending a stage is now in `MixLimitsTest`. That a standard room is no longer refused is forced |
| The mix's encoder was set anew after `MixingTest` failed | The product changed, and the test did not |
| Three cases of `OwnVoiceTest` went, and its mutant was remade | As strict. A speaker's player takes no mix now, and `ConversationTest` has the own voice, going on stage, and the holder who follows |
| `ConversationTest`, which is new, counts frames and concealment where it allowed 30 ms between decodings | It covers something different, and allows no loss |
| `StageFaultsTest`'s swap of voices, which is new | Made stricter |
| `PlanTest` and the night's hosts: 40 brokers, of which 8 are spares, for 52 and 2 | As strict, with less to carry the same load |
| `TakeUpsTest` went | As strict: three cases of `RosterTest`, through the whole roster |
| `DownlinkTest` and `StrainTest`: a queue is thinned later, and loss no longer doubles it | They follow [the new rule](a-queue-may-drain-by-itself.md), which costs a full link with a short queue gaps of up to 957 ms, where it had 488. That is within the known issue's 2.7 s. `SharedLinkTest` has kept its limits, and has three new tests |
| `PaceTest`: a rush of browsers must not raise the bundle, where it had to | Reversed on purpose, and stated in the changelog |
| A stamp holds the count of stalled slots in place of 16 bits of its check | As strict in practice. The other bytes are still checked |
| `FleetTest` lets a removed server end as removed or as revoked | As strict, now that removing also revokes. It must still exit, and say why |
| The drill's browser drops frames from before its place in a move, after a full cell had 20,635 out of order | The model changed, and not the judge. It follows the client's code, but was not compared with Chromium, and [other violations of that run](../measurements/one-cell-with-browsers.md#violations) are unexplained |
| `RecordedStageTest.norDoesOneWhoJoinedBefore…` is new, and a known issue | It is a loss that came with tracks, and is now in the changelog |
| `StoredFormatTest`, the tests whose calls changed, and five more remade mutants | As strict |
| `NativeCurvesTest`, `DeclaredSourceTest`, `OneSeatTest`, `ChartTest`, `SnapshotsTest`, and the tests that lost their marks as known issues | Stricter |

## After the review

| Change | Verdict |
|---|---|
| A simulated slow core lets a node's datagram displace a listener's request | Checked by somebody who did not write it. A real voice server reads nodes from a socket of their own, so the old model lost frames that a server does not. Limits and seeds are unchanged. The case had failed on 4 to 6 seeds of 16, and this form ran only on the tests' own |
| `FleetTest` takes "revoked" as well as "removed", and so does the check for crashes | The command now does both. Only its author has read this |
| The console's test of a stage adds a stock player | Mixers now run only for a listener that needs them. Only its author has read this |

`GrowthTest` and `StageChangesTest` failed too, and the product was fixed for both. The events about mixes are now listed only on request, so the released client is not given them.
