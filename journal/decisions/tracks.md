# Each voice as its own track

## The problem

Every stage was mixed on its brokers' machines, at about a quarter of a core in each lane, so a slot took four. Sixteen stages on two cores delivered 7 to 17% of their frames, and 24 to 65% with libopus.
The mixer added 20 to 45 ms, its loss cost 0.25 s, and taking a voice off silenced everybody for 0.15 s. A talk room needs none of that: its listeners can add three voices up themselves.

## How a track travels

All of order, repair and failover rests on one *mark* for a room. Several voices have no common order, since the two brokers see them interleaved differently.

| Option | Why not, or why |
|---|---|
| A mixer that bundles the voices, with no codec | Measured in a prototype: 16 stages filled two cores, and added 49 to 78 ms at p99. It keeps the mixer's failover too |
| A subscription for each voice | Twelve sets of beacons, promises and covers for each listener, most of them for silence |
| Each voice server numbers the interleaved frames | A standby's numbers then mean nothing to the listener, so cover needs a second kind of mark anyway |
| One order by capture time | Every voice waits for the slowest |
| A field for the voice in every frame and mark | Changes each format on the way, for every room |
| **Each stay on the stage has a grant of its own, above 2^52** | Frames, marks, packing, the lane merge and the requests stay as they are. The floor's grant, the gain, the level and the name go before the packet |

Only the last was built in full. A voice server keeps one lane merge for each voice, and puts what comes out into one backlog, in the order of arrival. A mark is found there by its place, so `Resend` and `Cover` needed one new method.
It costs about 8 bytes for each change of voice in a body, and 5 to 12 in each payload.

A speaker's level rides in the frame's broker epoch, which was always 0 from a speaker.

## Who picks the three loudest

The voice server does. Two brokers would choose differently, and their union is up to six. Their forwarding threads would also have to share state for each room. Silent voices send nothing, so little is carried in vain.
A peak decays by 25 dB a second, and a rival needs 6 dB more. Those figures come from the rhythm of speech, and were not tuned on recordings. A source with no level is always sent: ranking it last would silence the fourth of four older apps, which used to be mixed.

A muted voice's frames travel on with no sound. Dropping them would leave a hole, for which the lane merge waits 120 ms at the unmuting.

## Taking a voice off

| Option | Result |
|---|---|
| A hand-off from the stage to the stage, as before | Safe, but it cuts the life of every voice's frames |
| The same, with those who stay exempt | Unsafe on paper. An open notice serves later grants too, so a broker's promise would be taken to cover voices that it had exempted |
| A fence and no new grant | A paused mixer can still air the voice. The model's `GRANT_KEPT` finds it |
| **A new grant that is not pending, and a plain fence that holds back only the answer** | The others lose no frame, at 150 ms from their server, and a newcomer starts at once |

The third way of [the first design](mixing-before-the-floor.md#how-a-voice-is-fenced) was feared to need a second kind of barrier. It does not, as long as it is used only while the stage holds the floor. While the floor is pending, the old hand-off is used.
Older logs replay as they did, because the new rule has its own commands. `tools/model/stage.pml` holds in 8,171 states, and finds each of eight planted faults.

## What went wrong

- Voice servers told a mix from a lone holder by their catalog. In 5 of the first 24 random schedules a listener of tracks was sent the mix. Brokers now mark it.
- Tracks are newer than their mix, so they put a deposed broker's barrier off by the mix's delay. With the other broker killed just then, the mix's gap grew from 494 to 534 ms. A mixed stage now sends tracks only if somebody takes them, which also spares a final's cells, and a deposed broker keeps its mixers until the barrier has passed.
- Bundles were counted in frames, so a loaded server sent three voices in three times the datagrams of one. They are now counted in time. Thinning for a slow link is not, so such a link gets more datagrams than it needs.

After that, 1,000 schedules of `drill fuzz --stages` had no violation. The longest gap of any voice was 359 ms.

## What it costs

`bench talk`, on a quiet 32-core machine that also runs every speaker and listener. Four voices take turns, and each room has one listener with a standby. Each row is one run. The added delay is that over lone holders in the same run.

| Stages | Lanes | Voice servers | Delivered | p50 / p99, ms | Added, p50 / p99 | A lane's broker cores for 1,000 | Voice servers' cores |
|---|---|---|---|---|---|---|---|
| 2,000 | 2 | 4 | 100% | 7.6 / 23.4 | 0.0 / 0.6 | 0.73 | 6.3 |
| 6,000 | 2 | 8 | 85% | 270 / 369 | | 0.61 | 10.4 |
| 10,000 | 1 | 8 | 41% | 320 / 373 | | 0.58 | 11.7 |

The brokers are within their target of one core for 1,000 stages, and no delay is added. **10,000 stages were not carried whole on one machine.** In the last two rows the machine was full, and each voice server carried 1,500 to 2,500 rooms, counting those of its standbys.
In a profile with 700 rooms, the one thread that merges a server's lanes was 47% busy, so it fills at about 1,500. Its time is spread over the small objects of each room and voice, which points to cache misses.
The benchmark now gives each voice server one thread, so that more of them fit. Two runs in that form lost more than half of their CPU to their host, and never finished connecting.
A third, of 10,000 stages, connected every voice and was stopped by its time limit before it had measured.

[10,000 stages](small-rooms.md#the-question-for-real-machines) have since passed on real machines.
The conversation of three browsers and a Java player passed once beside 2,000 stages, on 32 cores with ten voice servers. The broker's death cost no gap and the voice server's 107 ms, and the other stages got 99.99%.
With six servers it failed twice, before any fault: a browser had no standby after 20 s. The cause was not found.
