# The barrier, and fast hand-off

Figures are from the simulation (`drill.fencing.Stage`: three cells, 0.1 ms links, 1 ms syncs, one listener 250 ms away),
as the median and range of 20 seeds.

## The problem

Each listener can keep two speakers in order by itself, by dropping lower grants. The promise is stronger: after the new
speaker is played anywhere, the old one is played nowhere. A listener on a slow path still has the old speaker's last
frames in flight, and a broker behind a partition goes on admitting them.

## What it costs

Both modes are in the product, chosen for each room. These figures are for a fence that cuts at once. A grant now
[gives notice](notice.md), which takes as long but is silent for 80 ms.

| Holder | Mode | Request to first frame | Silence | Fenced frames played by the far listener |
|---|---|---|---|---|
| talking | barrier | 432 ms (425-441) | 440 ms | 0 |
| talking | fast | 12 ms (5-21) | none | 12 |
| quiet for 400 ms | barrier | 30 ms (20-39) | | |
| quiet for 400 ms | fast | 12 ms (5-21) | | |

Nearly all of the cost is the wait for old frames to expire, and only an interruption pays it. A caster who passes the
word has stopped talking. So the barrier is the default, and `fast` is for rooms where people cut in.

## Choices on the way

**Ask the brokers before committing.** A fence stops the holder at once on the healthy lane, and with one broker paused
the barrier then has to wait out a lease: the room heard 1,460 ms of silence. So the leader held a grant until both brokers had
answered a probe. That left a broker lost just after its answer, and gave way to [the notice](notice.md).

**One fence serves contested grants.** Nobody is admitted while a floor is pending, so a later grant needs no barrier of
its own. Restarting the barrier for each would let a stream of grants starve the room. It also settles what the loser is
told: both grants took effect, in order, and so both succeed. An error for a write that did fence the holder would not be
linearizable.

**Fences go by the room's name.** A room that is ended and made again is the same room to its audience, so the old room's
fence outlives it.

**Former voters are blocked too.** Changing voters one at a time is not enough, because a broker behind a partition keeps
its old list for as long as the partition lasts. With cells 1 and 2 cut off together with a broker, removing cell 1 makes
cell 3 alone a blocking set, while the broker still has its two of three. The registry therefore keeps each former list
until a blocking set of that list has seen the change.

**Nothing about a running barrier is stored.** A new leader starts over, which costs at most one more wait and leaves one
path to get right.

## A cell that lies

The first barrier waited for the fewest cells that share one with every majority. If that one tells the registry that it has
the fence and keeps voting without it, a broker behind a partition keeps its lease. `LyingCellTest` does this with 4, 5 and 6
cells, and in each the honest cells beside the broker played the old speaker after the new one.

The two sets must share two cells, so one of them had to grow. A larger lease quorum would make audio without the registry
need 5 of 6 cells, against the promise of "most". A larger blocking set only makes hand-offs wait sooner: six cells could lose
three and can now lose two. We took that, since P5 comes before a quick hand-off.

It cannot be done with three cells. Audio must survive one dead cell and so must a hand-off, so both sets have two members and
may share only the liar. To the registry, a liar and a cut-off cell look exactly like an honest cell and a dead one.

A second look found one way out, and we did not take it. With two or three cells the barrier could wait for *every* cell whenever a broker does not confirm the fence itself. But in a cluster that small,
a machine or a region holds a broker and a cell's bridge together. Losing it would then stop every hand-off, and the broker's replacement, until an operator removed the cell. That is a common failure,
and the liar needs both a partition and a cell's stolen keys. A broker that restarts could also still be misled. This is reasoning only: nothing was built. Four cells close the hole.

## One cell

With one voter in a lane, a dead bridge stopped every hand-off. The cells are asked before the broker for one reason: the
broker might restart, forget, and get a lease from cells that never saw the fence. So where the voter is alone, a restarted
broker now needs one lease from the registry first, and its word is enough. The hand-off takes under 500 ms with the bridge down.

The price is that such a broker stays silent if it restarts while the registry is down. Its bridge already had that rule, so
the lane gains no new kind of outage, only a second way into it. A broker says in each answer that it keeps the rule, since
the first release's brokers do not. Storing the fence on the broker's disk would have cost nothing in an outage, but a disk
can be rolled back, and brokers have none.

## Is each step needed?

`tools/mutants/run` switches one mechanism off at a time, here and in the brokers, the SDK and Raft, and runs its tests.
Each is caught. Those of the notice are [listed with it](notice.md#is-each-step-needed).

| Patch | A test that then fails |
|---|---|
| `blocking-set` | `BarrierTest.doesNotTakeABrokersWordBeforeTheCellsSinceItMayRestartAndForget` |
| `broker-floor` | `HandoffTest.shutsOutASpeakerWhoNeverLearnsThatTheFloorIsGone` |
| `broker-lease` | `BarrierTest.feedsNoOldFrameToACellThatSubscribesLate` |
| `broker-slot` | `BrokerReplacementTest.forwardsNothingFromASlotThatItHasLost` |
| `cells-first` | `BarrierTest.keepsARevocationPendingForTheSameReason` |
| `cut-off-registry` | `BrokerReplacementTest.deposesNobodyWhenItIsTheRegistryThatIsCutOff` |
| `deposed-broker-in-room` | `BarrierTest.feedsNoOldFrameToACellThatSubscribesLate` |
| `ended-namesake` | `HandoffTest.silencesAnEndedRoomBeforeAnybodySpeaksInItsNamesake` |
| `entry-seal` | `MeshTest.takesNoEntryThatACellMadeUp` |
| `former-voters` | `BarrierTest.stillBlocksTheVotersThatACutOffBrokerCountsOn` |
| `lease-majority` | `BarrierTest.feedsNoOldFrameToACellThatSubscribesLate` |
| `lease-through-log` | `BarrierTest.grantsNoLeaseFromALeaderThatWakesAfterItWasReplaced` |
| `lease-version` | `BarrierTest.usesNoLeaseThatCarriesAFenceWhichTheBrokerHasNotSeen` |
| `lease-wait` | `BarrierTest.feedsNoOldFrameToACellThatSubscribesLate` |
| `listener-age` | `PhoneTest.framesThatWaitBehindAHoleDuringAStallAreNotPlayedLate` |
| `listener-fence` | One in `SequencerTest` |
| `listener-mark` | One in `SequencerTest` |
| `lone-voter` | `OneCellTest.givesABrokerThatForgotTheFenceNoLeaseFromTheBridgeThatMissedIt` |
| `lying-cell` | `LyingCellTest.cannotMakeAnotherCellPlayAFencedSpeaker` |
| `paused-registry` | `BrokerReplacementTest.deposesNobodyForAHandOffThatThePauseInterrupted` |
| `quiet-wait` | `HandoffTest.answersARevocationOnlyWhenNothingMoreCanBePlayed` |
| `read-through-log` | `BackendTest.readsNothingStaleFromALeaderThatIsCutOff` |
| `request-ids` | `RegistryStateTest.appliesARetryOnceAcrossASnapshot` |
| `restarted-bridge-votes` | `BarrierTest.givesNoVoteToABridgeThatRestartedAndForgot` |
| `restarted-broker-quiet` | `BarrierTest.countsTheFramesThatABrokerAdmittedBeforeItRestarted` |
| `revoke-then-grant` | `HandoffTest.holdsAGrantThatFollowsARevocationBehindItsBarrier` |
| `slot-barrier` | `BrokerReplacementTest.silencesADrainedBrokerBeforeItsSuccessorStarts` |
| `vote-floor` | `GateTest.forgetsAnEntryThatNobodyHasHadForTwoRounds` |
| `vote-gate` | `LostDiskTest.keepsAWriteWhoseOnlySoundCopyIsAway` |

The test of the restarted broker at first passed without its mechanism. The next speaker took longer to reconnect than the
old frames took to arrive, which hid the hole. It now checks that nothing is played after a revocation is answered.
The first patch for Raft's gate opened only the vote, and `LostDiskTest` still passed. It is now two patches: the whole
gate, and the rule on a candidate's log, which `GateTest` pins.

`RandomPartitionTest` (40 random cuts, restarts, pauses and hand-offs a seed) found no fenced frame in 900 seeds. That says
less than the table: the four seeds that run by default noticed only two of the first 13 removals that we tried on the barrier.
The others need a cut in one particular place, which is why those tests are written out.

## The exact rules in 0.4.0

The floor then stops being `pending`. The API answers a change of a room once enough voters of either lane have it, or the room's brokers do.

Step 1 takes 1 voter of 2, or 2 of 3. From four cells on it takes one more than is strictly needed, in case one is lying: 3 of 4, 4 of 5, or 4 of 6. With one or two cells it may [also need the other lane's voters](#a-voter-that-restarts).

A new leader starts each open barrier over. At most 4,096 barriers of rooms' fences run at once, oldest first, because asking about more would leave no time to read the answers. Hand-offs and main rooms do not count towards that limit.

Removing a listener, or ending a room whose floor is free, needs only steps 1 and 2. The registry does not wait for voice servers, so a removed listener may still get the frames that were on their way, or that overtake the removal on a lossy link.

A voter reports its catalog version through its cell's directory, five times a second and at each new version. New versions are reported at least 3 ms apart, plus 0.3 ms for each cell, so hand-offs cannot flood the registry.

A bridge gets every entry of the catalog, also for rooms that its cell does not carry. With the registry down, it may be the only node that can bring a broker up to the version in its vote.

A new cell gets its vote in a lane when its bridge first reports. If that bridge is silent for 10 s and the cell has another in the lane, the vote moves to that one.

After any change of voters, the former set could still grant a lease. So barriers need reports from both sets until enough former voters have confirmed the change, and the lane's voters cannot change again until then.
For that reason the API refuses to remove a voting bridge, or its cell, unless it hears enough of the others. Remove the dead ones first. If too few are left for that, [recover](../../docs/storage.md#recover) the registry without them.

### A cluster of one cell

A lone voter would be a single point of failure. So each lane's bridge has two *seconds*, voice servers on two other machines that vote beside it.
A lease needs the bridge and either second. A barrier needs a report from the bridge or from both seconds. The leader replaces a second that drains or is silent for 10 s.

Without two such machines, the bridge votes alone. A broker's confirmation of a fence, or of a change of voters, is then enough without the bridge's report.
A broker that restarts would forget what it confirmed, so it must take its first lease from the registry.

### A voter that restarts

Voters keep no catalog on disk, so one that starts does not vote until it has caught up. It catches up with the registry or, after 3 s, with a broker that has a lease from the other voters.
The second way can lose a version that the voter had reported and the others had yet to get. So the registry counts together only reports that were sent in the last 2 s.

With one or two cells, the other voters may be too few to grant that lease. The voter then catches up from two sources together: any other voter of its lane, and a broker that holds a slot and a lease in the other lane.
So step 1 of the barrier also waits for enough of the other lane's voters. It need not if all of its own lane's voters report, or if the other lane has no broker or only one voter.
