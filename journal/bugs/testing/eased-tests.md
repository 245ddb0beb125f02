# Tests that were eased after a failure

**Found by** a reading of the history. Each was looked at again.

| Test | What had changed | Finding |
|---|---|---|
| `SpreadingTest`, claims at three frames | 1,300 ms became 1,600, and the servers were made full | Put back, the first case failed: a server that bundled and was not full got half of its claims within 20 ms. Spreading them over 750 ms passed, but left listeners longer without a standby: failover schedule 20446 then broke its limits under 3 throws of 91, against 1 of 182. That is few, but the burst costs such a server no frame. So the spreading was taken out again, the strict case is expected to fail, and another asks for every claim within 700 ms and no frame lost. For full servers 1,300 ms is wrong: claims that meet it cost frames in `NearCapacityTest` under 4 throws of 8, against none. The audio does not wait for a claim |
| `JamTest`, failover at six frames | The bundle was fixed, where a full network had caused it | That left out servers which refuse to cover. `soDoThoseOfServersWhoseNetworkHasJustBeenFull` tests them again, and passes |
| `JamTest`, bundles shrink | The load is lowered when the limit is lifted | The old test was wrong: its servers reported the same load at any bundle, and three frames would not have fitted |
| `LocatorTest`, half the doors dead | 150 ms became 380 | The system is slower, because several questions at once swamped doors that lagged. The 150 ms are back beside it, as a test that is expected to fail |
| The judge's "never heard" | The listener's own stalls were excused, and then its bursts of loss | Bursts are no excuse again, since one that is counted in packets lasts as long as a client does not ask. 240 random schedules pass with that. Stalls stay excused: a frozen application cannot join |
| `NearCapacityTest`, pings to a silent server | One listener became a hundred, and in the first 100 ms listeners were counted, not pings | The old test held only while no routine ping fell due, which is rightly repeated until the standby plays. Those pings are now counted too: one and two repeats at most |
| `CellSurveyTest`, a reopened room | It waits for the commit, and no longer for the answer | The old test was wrong. Its brokers do not run, so an answer would be [the bug](../floor/ended-room-plays-on.md) that it once was. `EndingTest` checks the answer |
| The judge's `Listing` | A drill that had stood still excused every wrong read for 10 s | It now excuses only an assignment that is kept and unlisted. One that is gone counts at once |
| `handoff_gap_ms` | It left out failed cells | Rightly, as `gap_ms` does. But the part of that silence in which no frame was owed then counted nowhere. All of it now counts under `rejoin_s` |
| Five scenarios' hand-offs | They were given limits of 600 and 900 ms | All have 500 now. In the simulation `many-rooms` leaves 449 ms and `six-cells` 441. `final-with-rooms` is expected to miss it, since its holders stop at the call and are in other regions. It has not been run since |
| `HandoffSilenceTest` | No limit in its history was eased. One rests on how long an election takes | That time was unchecked, and is now held under 1 s. The fixed 500 ms is beside it, expected to fail |
| `stale_send_s` | Never eased, but it took every sealed datagram of 110 bytes for audio | So it counted pages of the catalog, and missed small frames altogether. It now goes by the sender's count of datagrams with frames |

Other throws of the dice also showed that `JamTest.aCrowdThatRejoins…` missed one time in ten, for three reasons. All 60 throws pass now.

- A newcomer knew of a jam only after its first pong, a second late, and meanwhile asked ten times a second. Audio that grows ever slower now counts too.
- A listener forgot a loss by the frames that it got, so thinned audio kept it reporting one for seconds.
- [The server remembered the wrong step](../listening/sheds-after-the-queue-has-gone.md).

Two tests failed on starved cores, both by their own fault. Their limits are unchanged.

- `EdgesTest.aStalledWebSocket…` counts the frames that a socket took before it was full: 24, against a limit of 35. A late HTTP thread writes up to 20 at once, so holding that thread up gave 34. The test now fills the socket one frame at a time, and gets 24 or 25 under the same delays.
- `RestoreTest.opensNoMicrophone…` took its backup without a retry, and a registry that has stood still has no leader for a moment. Under stops of up to 1.5 s it failed 2 runs of 6, and none of 9 with the retry.

`BusyBrokerTest.smallRooms…` was thought to be near its socket's size. It passes 21 throws of 21, and fills 1,150 to 1,175 of the 2,048 places.

`PhoneTest.plays99Percent…` has [a note of its own](../listening/first-burst-not-made-up.md).
