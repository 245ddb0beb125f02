# The holder talks on until a hand-off can finish

Unless marked otherwise, figures are from the simulation: three cells, 0.1 ms links, 1 ms syncs, frames of 20 ms.

## The problem

A grant cut the holder when it was committed, and only then did the barrier find out whether it could pass. On real
processes, each node in its own network namespace, the whole room was silent for:

| Fault | Silence |
|---|---|
| None | 502 to 534 ms |
| A broker stopped about 10 ms after the call | up to 1.5 s |
| A broker capped at 250 kbit/s | 1.1 to 1.5 s |
| The registry's leader cut from the cells | as long as the cut |

Our own drills had missed it. Their holder stopped talking at the request, and no frame was owed until the answer.

## Options

1. **Check more before committing.** The leader already probed both brokers, and could have probed the cells. That moves
   the window and does not close it: whatever fails after the check finds the holder cut.
2. **Fence one lane, then the other.** The holder talks over B while A is fenced. But if B is lost then, A has stopped
   and B's lease must be waited out.
3. **Let the holder run out the leases that lack the fence.** It needs no new message. But the two lanes' leases end up to
   200 ms apart, on top of the 420 ms, and a leader that cannot hear the cells still cuts the holder after 1 s.
4. **Brokers promise a deadline, which the registry can move.** Whenever a broker is lost, either its promise is in and
   the hand-off goes ahead, or it is not and the other lane carries on.
5. **The brokers settle it between themselves.** That would need no registry after the grant. But a broker that has promised
   and hears nothing back cannot tell whether the other has gone ahead, so taking a promise back needs a vote of the cells.

We built 4. The others were rejected on this reasoning, and not built.

A moved deadline is a lease, counted from the broker's own clock reading. A promise that could be withdrawn and asked for
again was simpler to say, but with two slow lanes each withdrawal can arrive just as the other promise does, for ever.

## The last 400 ms

With the deadline known ahead, the frames before it can be told to expire there. Dating them earlier would have needed
no change to any client. But every hop judges its path by the age of what arrives. At each hand-off far listeners would
have taken their server for late and turned to their standbys, all at once, and the RTP clock and recordings would have
jumped by 400 ms. So a frame has a life beside its capture time, which only the last check before playing reads. It costs
three bytes on 20 frames. Only the WebSocket edge restates the time, since that client judges no path by it.

The 80 ms that remain are the SDK's 20 ms for handing a frame over, the 20 ms clock margin, and a frame's length at each end.

## The registry in the middle

Committing the pass after the wait would make all 420 ms a time in which losing the registry silences the room. So the wait
itself is committed, and brokers count it down. That costs a third log entry. It also means that a successor may be talking
while the floor is pending, so a grant after that point needs a fence of its own.

What is left is the time from the promises to that commit, 2 ms here. Killing the leader at each millisecond of a hand-off:

| Lost | Outside that window | Inside it |
|---|---|---|
| The leader | 80 ms | 400 ms, which is mostly the simulated election |
| The leader and a broker | 80 ms | 1,840 ms |

A new leader cannot move the old one's deadline, since the old one may be counting on it. Ordering the askers by their
terms would allow that, and would bring the second row down to the first. It would not remove the election, and is not built.

## A wrong guess

We first gave up on a notice after 2.5 s with no broker answering, and replaced it with a plain fence. That is 1.44 s of
silence for a room that was playing well, caused by a cut around the registry. It is gone: the grant stays pending, and a
backend that wants silence revokes.

## Results

`HandoffSilenceTest` with `-Dfiner=10` loses a broker in each of 12 ways, at 71 moments each: every 0.25 ms while the
messages fly, and every 30 ms after.

| Loss | Silence | For a listener 250 ms away | The call, at worst |
|---|---|---|---|
| None | 80 ms | 320 ms | 425 ms |
| Killed, paused, deaf, mute, or cut from the registry one way or both | 60 to 80 ms | 300 to 320 ms | 2,480 ms |
| Restarted, or paused for 450 ms | 60 to 80 ms | 300 to 320 ms | 902 ms |
| Cut from the cells | 80 ms | 320 ms | 425 ms |
| 350 ms slower each way, capped, or losing half | 60 to 120 ms | 300 to 360 ms | 2,514 ms |

The first sweep passed with deadlines that never moved, for a broker that was killed: no moment fell between its answer to the
probe and its promise. That broker now hears everything 3 ms late. Each part, taken out by itself:

| Without | Silence |
|---|---|
| The shorter life, so that the holder is cut at the promise | 440 ms with no fault |
| Moving the deadline | 1,700 ms when a broker is lost just before its promise |
| Committing the wait | until the registry is back, when it is lost during the wait |

On real processes, the outside check ran twice with `--partitions --only grant`, its 21 nodes on three cores of a busy machine.
Neither run had a fenced frame in its 14 faults. The first failed: the checker itself stalled through a silence of 545 ms,
and timed 12 frames at over 400 ms before any fault. The second passed.

| Longest gap for any listener, stalls of the machine included | Seed 1 | Seed 2 |
|---|---|---|
| No fault | 190 ms | 300 ms |
| A broker stopped 5, 10 or 20 ms after the call | 245, 145, 106 ms | 323, 158, 115 ms |
| A broker capped at 250 kbit/s | 124 ms | 142 ms |
| The registry's leader cut from the cells | 403 ms | 275 ms |
| The whole registry cut from the cells | 225 ms | 182 ms |

`hard-handoffs.toml` gives 105 ms in the simulation, on links of 4 to 20 ms. Its one run as 30 processes on those three cores was void,
and had no fenced frame. It did show a limit. A starved registry left a grant pending for 13 s, in which one broker was
killed and the other capped, and the room was silent for 6.5 s. We take the cause to be that the first one's successor may not carry the holder.

## Is each step needed?

`tools/model/handoff.pml` models one lane through one notice and one plain fence, with restarts of a bridge and of the broker,
messages delayed for any time, and a stale leader. Spin finds no violation:

| Cells | Leaders | Deadlines move | States |
|---|---|---|---|
| none: leases come from the registry | 2 | yes | 96,180 |
| 1 | 1 | yes | 549,157 |
| 2 | 1 | yes | 4,918,753 |
| 3 | 1 | no | 5,116,837 |
| 4 | 1 | no | 42,562,822 |

It finds each of 12 planted faults, and reaches the successor after a moved deadline. It leaves out a second grant, a
slot's next broker, changes of voters, the rule for a lone voter, lying cells, Raft and drift. Those are left to the tests.

| Patch in `tools/mutants` | A test that then fails |
|---|---|
| `notice`, `notice-cells-first`, `notice-probe` | `NoticeTest.leavesTheHolderOnTheAirWhileTheRegistryIsCutOff` |
| `notice-restart` | `NoticeTest.letsNobodyTalkOnThroughABrokerThatRestartedAndForgotItsPromise` |
| `notice-revoked` | `NoticeTest.answersARevocationInAHandOffOnlyWhenNothingMoreCanBePlayed` |
| `notice-overtaken` | `NoticeTest.holdsASecondSuccessorBehindTheFirstWhoStartsBeyondACut` |
| `deadline-life`, `listener-life` | `HandoffTest.givesAContestedFloorToTheHigherGrantAlone` |
| `deadline-moved` | `HandoffSilenceTest.addsOnlyRoundTripsWhenALaneIsInAnotherRegion` |
| `deadline-one-leader` | `NoticeTest.letsNoOtherLeaderMoveADeadline` |
| `whep-life` | `WhepFailoverTest.sendsNothingOfTheLastHolderOnceTheNextCanBePlayedElsewhere` |
| `socket-life` | `EdgesTest.datesAHoldersLastFramesSoThatABrowserDropsThemOnceTheNextIsHeard` |

## The exact rules in 0.4.0

A hand-off has these steps:

1. The voters report that they have the notice, and both of the room's brokers answer a probe.
2. Each broker promises a *deadline*, the moment when the frames that it has already admitted expire. It goes on admitting the holder's frames,
   but shortens their [life](../../docs/protocol.md#frames) so that listeners drop them from the deadline on.
3. If one broker does not promise, the registry keeps postponing the other's deadline. After 0.6 s it [deposes](../../docs/fencing.md#replacing-brokers) the silent broker, and waits for that barrier instead.
4. The registry takes the later deadline, and commits the *wait*, which is the time left until then. The brokers count the wait down and then admit the new speaker, even if the registry has stopped.
5. When the wait is over and one broker has confirmed it, the call is answered.

A broker tells the new speaker one round trip before the wait is over, so that the first frame arrives just as it may be admitted.
With a [cue](../../docs/api.md#a-cued-hand-off), step 2 starts a second before the cue's time, and each broker promises that time as its deadline. It reads the time from the cluster's clock, so a wrong clock moves the hand-off and breaks no promise.

In a `fast` room the deadline is immediate, and frames keep their full life.

### Restarts and races

Two rules keep a promise safe from restarts and changes of leader:

- A broker lets the holder talk on only if it had its lease and its [slot](../../docs/fencing.md#replacing-brokers) when the notice came. So a broker that restarts cannot break a promise that it has forgotten.
- Only the leader that asked for a deadline can move it, and nobody can once a second leader has asked.

Either rule could cut the holder off early. So if one applies before step 4, the leader withdraws the notice and gives it again. That cancels every promise, and the holder talks on.

Other changes may come during a hand-off:

- Grants that arrive before step 4 share the notice, and the highest wins. A later grant starts another hand-off. If a broker is lost or has restarted just then, the first hand-off's new speaker is heard until the second finishes.
- A revocation does not wait. Each broker cuts the holder off as soon as it learns of it.
- The first grant in a room waits for the barrier of any ended room of the same name.

### Voices of a stage

Taking a voice off [the stage](../../docs/stage.md) is a hand-off from the stage to itself, under a new grant. A broker labels each voice's frames with the floor's grant, and a mixer mixes only frames of one grant.
So every mix with the old voice in it has the old grant, even if a paused mixer sends it late, and the barrier covers it. A voice that comes on in the same call waits for the new grant.

### When the registry is late

If no wait has been committed 300 ms after a broker's promise, and the holder is still talking, the two brokers keep the holder on the air by themselves.
Each asks the other for a *holdover*, which is permission to carry the holder for 400 ms more. It asks one round trip early, so that the answer is there by then.

This is safe because the new speaker can be heard only through these two brokers, and neither admits that speaker until the holdovers that it has granted or taken are over. A broker that has the wait grants and takes no more.
One that restarts assumes that it has just granted one. The barrier for a deposed broker also waits for its last holdover.

### When a far listener's server fails

A far listener loses more of the holder's last words, and also takes longer to reach its standby. To keep those two silences from adding up, its standby sends it [up to two frames of the hand-off](../../docs/protocol-listen.md#the-standby).
That happens when the listener warns that its server is late. With a round trip over 160 ms a warning could come too late, so such a listener always gets the first frame.

- If the registry's leader and one of the room's brokers are both lost between steps 2 and 3 of a hand-off, the other broker cannot tell whether the new speaker has started.
  The room is then silent from the deadline until there is a new leader. Those steps are one round trip and one commit apart.
- A registry that takes a second over that commit also causes a silence, if a broker is lost or has only just been replaced.
