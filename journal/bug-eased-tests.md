# Tests that were eased after a failure

**Found by** a reading of the history. Each was looked at again.

| Test | What had changed | Finding |
|---|---|---|
| `SpreadingTest`, claims at three frames | 1,300 ms became 1,600, and the servers were made full | The first case is back, and failed: a server that bundled and was not full got half of its claims within 20 ms. They are now spread over 750 ms, so a listener takes its standby's seat up to 0.6 s later. For full servers 1,300 ms is wrong: claims that meet it cost frames in `NearCapacityTest` under 4 throws of 8, against none. The audio does not wait for a claim |
| `JamTest`, failover at six frames | The bundle was fixed, where a full network had caused it | That left out servers which refuse to cover. `soDoThoseOfServersWhoseNetworkHasJustBeenFull` tests them again, and passes |
| `JamTest`, bundles shrink | The load is lowered when the limit is lifted | The old test was wrong: its servers reported the same load at any bundle, and three frames would not have fitted |
| `LocatorTest`, half the doors dead | 150 ms became 380 | The system is slower, because several questions at once swamped doors that lagged. The 150 ms are back beside it, as a test that is expected to fail |
| The judge's "never heard" | The listener's own stalls were excused, and then its bursts of loss | Bursts are no excuse again, since one that is counted in packets lasts as long as a client does not ask. 240 random schedules pass with that. Stalls stay excused: a frozen application cannot join |
| `NearCapacityTest`, pings to a silent server | One listener became a hundred, and in the first 100 ms listeners were counted, not pings | The old test held only while no routine ping fell due, which is rightly repeated until the standby plays. Those pings are now counted too: one and two repeats at most |
| `CellSurveyTest`, a reopened room | It waits for the commit, and no longer for the answer | The old test was wrong. Its brokers do not run, so an answer would be [the bug](bug-ended-room-plays-on.md) that it once was. `EndingTest` checks the answer |
| The judge's `Listing` | A drill that had stood still excused every wrong read for 10 s | It now excuses only an assignment that is kept and unlisted. One that is gone counts at once |
| `handoff_gap_ms` | It left out failed cells | Rightly, as `gap_ms` does. But the part of that silence in which no frame was owed then counted nowhere. All of it now counts under `rejoin_s` |
| `stale_send_s` | Never eased, but it took every sealed datagram of 110 bytes for audio | So it counted pages of the catalog, and missed small frames altogether. It now goes by the sender's count of datagrams with frames |

Other throws of the dice also showed that `JamTest.aCrowdThatRejoins…` missed one time in ten, for three reasons. All 60 throws pass now.

- A newcomer knew of a jam only after its first pong, a second late, and meanwhile asked ten times a second. Audio that grows ever slower now counts too.
- A listener forgot a loss by the frames that it got, so thinned audio kept it reporting one for seconds.
- [The server remembered the wrong step](bug-sheds-after-the-queue-has-gone.md).

`PhoneTest.plays99Percent…` has [a note of its own](bug-first-burst-not-made-up.md).
