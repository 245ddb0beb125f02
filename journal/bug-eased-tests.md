# Tests that were eased after a failure

**Found by** a reading of the history. Each was looked at again.

| Test | What had changed | Finding |
|---|---|---|
| `SpreadingTest`, claims at full servers | 1,300 ms became 1,600 | The old limit was wrong. Claims that meet it cost frames in `NearCapacityTest` under 4 throws of 8, against none. The audio does not wait for a claim |
| `JamTest`, failover at six frames | The bundle was fixed, where a full network had caused it | That left out servers which refuse to cover. `soDoThoseOfServersWhoseNetworkHasJustBeenFull` tests them again, and passes |
| `JamTest`, bundles shrink | The load is lowered when the limit is lifted | The old test was wrong: its servers reported the same load at any bundle, and three frames would not have fitted |
| `LocatorTest`, half the doors dead | 150 ms became 380 | The system is slower, on purpose. 150 ms takes several questions at once, which `doorsThatLagGetNoStormOfQuestions` forbids. Not restored |
| The judge's "never heard" | Time in the listener's own bursts of loss is excused | As for every other gap. A client that stopped asking would be excused too, so `LocatorTest` bounds the time to outlast a burst. Not restored |
| `NearCapacityTest`, pings to a silent server | One listener became a hundred, with at most one ping each once the standbys play | It passes 30 throws of 30. In the 100 ms before that it counts listeners, not pings: a routine ping that falls due then is repeated up to twice. Not restored |

Other throws of the dice also showed that `JamTest.aCrowdThatRejoins…` missed one time in ten, for three reasons. All 60 throws pass now.

- A newcomer knew of a jam only after its first pong, a second late, and meanwhile asked ten times a second. Audio that grows ever slower now counts too.
- A listener forgot a loss by the frames that it got, so thinned audio kept it reporting one for seconds.
- [The server remembered the wrong step](bug-sheds-after-the-queue-has-gone.md).

`PhoneTest.plays99Percent…` at three frames a datagram misses under 2 throws of 30. In the one that was traced, a phone met two very long bursts, which outlasted the frames' life.
