# Inside the drill: its constants, and figures from past runs

These details are for maintainers of the drill. The measured figures are from builds before 0.4.0.

## Behind [drills.md](../../docs/drills.md)

In real time, a scenario of over 500 listeners begins with a *sound check*: for 17 s a few of them (a sixteenth of a large audience) join, hear and leave
a room of their own, so that the simulated clients' code is compiled before they are timed. Counters and CPU time count from after it.
A frame out of order or altered, or a lost record, counts there too. The first rooms are then given 3 s, and 3 ms more for each, to open; with 100 or more, the drill says when they were open.

The `busy-` scenarios need some 24 cores besides the servers', and their sizes fit one machine. To size them for yours:

```sh
tools/capacity/run udp 1 26000    # the mode, and a guess above its capacity
```

It raises the audience in steps, with no faults. The capacity is the most listeners that were served for a second with p99 under 100 ms, and at most 2% more frames in a datagram than were asked for.
It then drills three times at 80% of that. At three frames it drills at 90%, since those stairs stop at about 90% of a core.
Each run's `load_percent` is the busy time of the servers' cores before the first voice fault. On a virtual machine it includes time that the host withheld. A pass under 78 shows too little.
[Performance](../../docs/performance.md#faults-near-capacity) has our results.

A thread's lag is part of the gaps that its clients measure, so the timeline and the plot give `client_lag_ms` for each period.
A thread serves its seated listeners first, and newcomers take turns for their key exchanges, which use BoringSSL where an app would use Java. That wait is not part of `client_lag_ms`. It is reported as `key_exchange_wait_ms`, and counts against the relay in `first_frame_s` and `rejoin_s`.

It starts the seven nodes of `stagecast up` in a new folder, and makes 200,000 writes so that the registry's bounded memories are full.
Then 20 native listeners a second come and go, a quarter of them without a goodbye, beside WebSocket, WHEP and WHIP clients, rooms,
hand-offs, reads and a webhook. No name is used twice. Every five minutes it kills and restarts one of two nodes. Each minute it writes
every node's heap after a full collection, resident memory, threads, open files and disk to `samples.csv`. Each visit that heard nothing is a line of `unheard.tsv`, with its
time, server and room, the last kill, and what the visitor saw. It needs three cores, and judges nothing.

## Behind [drills-on-hosts.md](../../docs/drills-on-hosts.md)

`drill host` starts its nodes at once, or 15 s later if it must first make a [start cache](../../docs/configuration.md#start-caches). So leave enough time before the start for the whole cluster to come up; if it is not ready then, the run is void.
The full-size final was ready after 30 s, and not after 15.

- Each listener has an address in 127.0.0.0/8, and no socket. A voice server sends it its own datagram through its ordinary socket, and the drill on the server's host picks that up. The listener's datagrams reach the server from that address.

Give listeners hosts of their own. One of 8 cores plays 10,000 on a third of them. With 14,300, or with two voice servers beside the 10,000, some fell seconds behind.

| Hosts | Why |
|---|---|
| 12 `core` hosts, one for each broker. [4 cores were too few](../../docs/performance.md#the-final) | A host's trunks hand its servers about 180,000 datagrams a second at most. A broker gets 45,000, and 100,000 in the first seconds, when every room talks |
| 4 cores for each `control` host | By calculation, a bridge sends its 40 servers up to 20,000 packets a second |

## Behind [simulation.md](../../docs/simulation.md)

A few schedules in a hundred [miss that limit](../bugs/floor/silence-in-random-hand-offs.md).

The fault layer wraps each role's `Env`. A real node gets it through the drill's own main class, and takes its orders on standard input.

## Details as of 0.6.0

The manual gives what an operator needs. This is the fuller account.

### Violations

These must be 0, unless `[pass]` allows more.

| Key | Meaning |
|---|---|
| `out_of_order`, `duplicates`, `wrong_room_or_bytes`, `played_late` | Every frame of every listener is checked. |
| `fenced_frames` | Frames of a grant or a broker that were played anywhere after their successor's first. An overlap between listeners on different threads or hosts is always seen, but may be undercounted. Speakers of a `fast` room are exempt. |
| `lost_acks` | Answers of the control API that no linearizable history explains, and acknowledged assignments that vanished. |
| `two_holders` | Grants that the API or a broker gave to two speakers. |
| `half_joins` | Audio without an acknowledged join; a join with no answer for 10 s, less its own host's stalls; an acknowledged join that is not listed, or an abandoned one that is. A sample of listings is read every 2 s. |

### Silence

A *gap* is the time between two frames that a seated listener played, so it is 20 ms at best. If the listener never resumes, the gap lasts to the end of the run.
The speaker's pauses and faults are not gaps, and hand-offs have their own key. A link is *clean* if the scenario gives it no `loss`.

| Key | Meaning |
|---|---|
| `gap_ms` | The longest gap of any listener, less the time that its own link took. It is the largest of the next three. |
| `second_loss_gap_ms` | Gaps in the second after a cell has lost two voice servers or machines within 1 s. |
| `after_stall_gap_ms` | Other gaps that follow a listener's own stall or freeze, until it plays a frame captured after that. |
| `ordinary_gap_ms` | All others. |
| `settled_gap_ms`, `settled_frames_lost` | The longest ordinary gap and the missed frames of *settled* listeners: those on clean links who have been seated for 2 s with no stall or new address. |
| `gap_ms_as_heard`, `own_link_ms` | The longest gap with nothing subtracted for the listener's link, and the most that was subtracted from any gap. |
| `outage_extra_ms` | On links that lose datagrams, the most by which a gap outlasted the link's own outages and one round trip. |
| `gap_ms_with_no_control`, `rolling_restart_gap_ms` | The part of `gap_ms` in those faults. |
| `address_change_gap_ms` | The time from a listener's latest change of address until it plays a frame captured after that. `gap_ms` leaves this out, or only two round trips of it if the listener never resumes. |
| `address_change_extra_ms` | The same less two round trips, on clean links outside faults and stalls. |
| `rejoin_s` | The wait for a first frame after an event, or after the listener's cell failed. A gap that the cell's failure caused counts here and not in `gap_ms`, even during a hand-off. For each event, the report traces the join of the last listener to hear. |
| `frames_lost_in_faults` | Frames missed during faults, on clean links and in cells that were in service. |
| `concealed_ms` | Audio that the SDK's playout buffer did not have when it was due, for the worst listener, with nothing taken off. Each fault has its own, until a second after its end. |
| `concealed_ms_on_clean_links`, `playout_delay_ms` | The same, and the delay that the buffer adds, for listeners who had no loss, stall, new address or new cell. |

### The listener's own link

The relay is not blamed for time in which a listener's link was in a burst of losses or a stall, or its application was frozen. That time is subtracted from a gap, once, and nothing else is.
A `burst_ms` burst counts in full. A `burst_packets` burst counts from its first lost datagram until at most 20 ms after its last.

### Healthy paths

These are measured on clean links, outside faults and the second after them.

| Key | Meaning |
|---|---|
| `latency_p99_ms` | From capture to play, in the worst cell. |
| `delivered`, `delivered_worst_listener` | The share of owed frames that were played, from a listener's first frame until 400 ms before it leaves. |
| `first_frame_s` | The longest wait from starting to join, less the speaker's silence. |
| `handoff_gap_ms` | The longest silence between two speakers, less the script's pauses. It covers undisturbed listeners in cells that have not failed. With `holder_talks_on`, silence also counts while a grant is pending or the speaker has a fault. |
| `handoff_p99_ms` | From the request to the new speaker's first frame played anywhere. |
| `main_rooms_*`, `handoffs_done_in_5_s` | In the JSON: gaps, latency and delivery for main rooms alone, and the share of hand-offs whose speaker began in that time. |
| `control_p99_ms` | Reads and writes of rooms, other than grants. |

### Recovery, overload and cost

| Key | Meaning |
|---|---|
| `delivered_of_link_allows` | On lossy links, outside faults: frames played, divided by those that the link let through at the first try. Repair takes it above 1. |
| `control_back_s` | The time from a fault's start until a new room or a join commits. If the fault took a majority of a Raft group, it counts from the fault's end. |
| `stale_send_s` | The longest that audio went on to a departed listener or a dead server. |
| `joins_refused` | Listeners who were refused at least once. |
| `seated_evicted` | Listeners who lost their seat, though no fault touched their server. A seat on a server that answers but has no audio is not lost. |
| `bystanders_moved` | Listeners who changed servers, though no fault touched theirs. |
| `seats_filled_under_overload` | How full the seats were just before the first *relief*, which is a `leave` or an `add_cell`. |
| `overload_cleared_s` | The time from the last relief until nobody waits for a seat. Whoever is refused only after a `throttle` has ended counts in `rejoin_s` or `first_frame_s` too. |
| `delivered_under_overload` | The share of owed frames that seated listeners played, from 2 s into a `throttle` or an overload until its end or first relief. |
| `delivered_in_dips`, `dip_recovery_s`, `shared_link_overrun_s` | For a `shared` link: the share of frames played in its dips, how long after one the last silence of over 500 ms ended, and the longest that it was offered over 1.25 times what it was just before the first. |
| `joins_while_throttled` | Listeners who got their first seat 2 s or more into a `throttle`. |
| `standby_share` | Of the frames that voice servers say they sent, the share that they sent as standbys. |
| `listeners_peak`, `deliveries`, `frames_per_datagram` | Counted at the listeners. Datagrams include beacons. |
| `crossings_per_frame_per_cell`, `listeners_per_core` | Cost: what the brokers say they sent, and the user and system time of all nodes. |

### What the judge trusts

Simulated clients are the real SDK, each with its own address, token and datagrams. In place of Opus, a speaker sends a stamp: the frame's capture
time, a count of the frames owed so far, and check bytes that cover the room and the grant. A listener judges from that stamp and the drill's clock,
never from the relay's counters or its idea of a frame's age. Only the broker epoch that a frame bears is taken from the relay.

Listeners are *owed* every frame from the acknowledgement of a grant until the next hand-off begins, except that the speaker's SDK gets 500 ms and five round trips to learn of the grant.
A frame is owed even if it was never sent. So a speaker who cannot reach a broker makes a gap, as does a frame lost on the speaker's link.
DTX frames are checked for order, age and bytes, but count as silence.

On many hosts, the error between their clocks is added to latencies and hand-offs.
A frame within that error of 400 ms counts as late, and one within it of a successor's first frame counts as fenced.

### Where the time goes

The report begins with these tables, for each phase: the arrivals, the calm after them, and each fault or event up to the next. Its plot shows the 40 slowest hosts over time.

| Table | Shows |
|---|---|
| When the listeners' hosts had finished | Each host's longest wait or gap: for half of the hosts, 90% and the last. For the last, whether a fault hit its server, and whether its host or its server's had time stolen, lacked cores or stalled |
| Single frames, joins and calls | The typical one, and the slowest 1% |
| Cores in each phase | Stolen, idle and waiting for a disk. For each role and the rig: in the kernel, computing by kind of thread, and waiting for a core. Also the share of frames that standbys sent |
| Voice hosts with a quarter of their cores stolen | Their share of the long gaps, beside their share of the time |
| Joins at the voice servers | Their counters, with the time in each step of a join |
| What joins waited for | The mean time in each step, as apps saw it, by cause and by length. Every drill has this one |

### Trunks

A network that limits packets a second holds a host to a few thousand listeners. A *trunk* avoids that by packing many listeners' datagrams into one packet of up to `trunk_bytes`, in both directions.
Trunks need IPv4, and the size must fit the path's MTU less 28 bytes. If a host's interface refuses them, the run is void.

Voice servers still send each listener its own datagram, and faults act on each one. No one thread of the drill holds up a host: its other threads stand in. Nothing is sent again, so a trunk's delay and loss count against the relay.
A datagram waits up to 3 ms for its trunk among 20 hosts, and 15 ms among 120. Give listeners hosts of their own, with 8 cores for every 10,000.

| In the report | Meaning |
|---|---|
| `datagrams_in_trunks`, `datagrams_per_trunk` | How many were packed, in all and in each trunk |
| `lost_in_trunks` | The share that was lost, real partitions included |
| `trunk_delay_ms`, `trunk_delay_ms_in_median_period` | The longest time from packing to unpacking: in the run, and in a host's median period |
| `client_us_per_datagram`, `trunk_us_per_datagram` | The CPU time that the clients' threads and the trunks' threads took for each datagram |
| `busiest_host_percent` | The highest use of any host's cores in one period |

`NAME.host.json` has these figures for each period.

### Many rooms

Only the largest room of each group has its speakers on the `speakers` host. Any other room's speakers run beside its first listener, or on some listeners' host if it has none, and use trunks.
`scenarios/final-with-rooms.toml` has 20,000 speakers and 12 brokers, and needs two changes to the host list above:

1. Use 12 `core` hosts, one for each broker, with more than 4 cores each. A broker gets up to 100,000 datagrams a second, and a host's trunks deliver about 180,000 at most.
2. Give each `control` host 4 cores. By calculation, a bridge sends up to 20,000 packets a second.

For a smaller final beside the same rooms, lower the first group's `listeners`.

### Stalls

A host has *stalled* if one of the drill's watchdog threads wakes 100 ms late or more, or if the hypervisor steals half of all its cores' time for half a second.
Neither happens on a sound machine, if the drill may raise thread priorities (root, or `RLIMIT_NICE`).

To its listeners and speakers, the stall of a host that has no node is a freeze of their own devices. Only the watchdog decides when that was.

| In such a stall | |
|---|---|
| Gaps, waits, latency, concealed audio and the clients' lag | lose the stalled time, and no more |
| Missed frames | lose one for each 20 ms of it |
| A speaker | captures nothing, so its listeners are owed nothing. Frames that it captured earlier count as always |
| Order, age, bytes, fencing and records | count as always |

`listener_seconds_excused` is the share of the listeners' time that was excused, for their own hosts or their speakers', and above 0.05 the run is void. A stall of a host with nodes excuses nothing.

`drill merge` names the hosts that stalled, and reports `hosts_stalled` and `longest_stall_ms`. It gives the limits on time once more for the other hosts' listeners, with the ending `_on_steady_hosts`.

A listener costs about 10 µs for each datagram. Servers with CPU to spare send one frame in each, which triples the listeners' work. Give such a run more hosts for listeners, or set `frames_per_datagram` in its scenario.

### Picks

Hosts do not ask each other who a fault's victim is. So its `pick` depends only on the seed and on what a node knows of itself:

| Pick | On many hosts |
|---|---|
| `leader` | the member that leads at that moment; for a directory, in a cell drawn from the seed |
| `carrying` or `carrying_speaker` of a broker | the room's broker in a lane drawn from the seed |
| `not_carrying_speaker` of a broker | a spare |
| those that count listeners or rooms | drawn from the seed. A large room loads its servers evenly |

An event that replaces servers takes the oldest, so that each new one can start on a host that was freed.

`drill merge` checks that each fault hit exactly one set of nodes.

### Clocks

Only the `speakers` host's clock matters. Every other host reads it at the start and at the end, with an error of up to half a round trip plus its own drift.
The judge counts the sum of the two worst errors against the relay, and reports it as `clock_error_ms`.

Half a round trip is the worst case, and is large between regions. If you know that a path's two directions differ by at most a tenth of its round trip,
set `asymmetry = 0.1`. The first 2 ms of a round trip always count in full.

### What is real

The same code injects faults in both. `./stagecast node` lacks it.

| | Simulation | Real processes |
|---|---|---|
| Raft | **A stand-in.** It needs a majority and takes 0.3 to 0.9 s to elect. A deposed leader still believes that it leads, and its pending writes survive or not at random. It snapshots about every dozen entries, and checks that all members get the same results | Apache Ratis |
| Time that work takes | none by default. With `datagram_cost_us`, each voice server has a simulated core, so its input queues and its load is measured. A key exchange then costs as much as 25 datagrams, on a second core | real |
| Clocks | each process's starts anywhere and runs up to 100 ppm off | one clock |
| `crash`, `pause` | the process ends or stops; a paused one's socket fills | `SIGKILL`, `SIGSTOP` |
| `vanish` | stopped, and restarted when the fault ends | the same, so its ports stay open and nobody gets a reset |
| `power_loss` | like `crash`: the stand-in has no unsynced state | each member's data is an ext4 image, and only what reached the image survives. Needs root, loop devices, `unshare` and `mkfs.ext4`; without them the run is void |
| `disk_loss`, `disk_rollback` | the member loses its snapshot and its vote | its folder is deleted, or replaced by a copy from the start or from its last crash |
| Loss, delay, cuts and floods | datagrams, and the stand-in's links | datagrams, and Raft's requests. Calls to the HTTPS API still get through |
| Distance between regions | between nodes, and from a speaker to them; a listener has only its link's round trip | the same |

A simulation runs on one thread, and a datagram takes 0.1 ms within a region. One with 5,000 rooms or more and no `throttle` uses every core, and a datagram then takes 0.5 ms. The number of cores does not change the result.

### A scenario's cluster and clients

| Top level | Meaning |
|---|---|
| `name`, `about`, `seed` | The seed defaults to 1. |
| `speaker_link`, `listener_links` | A link's name, and names with shares. Both default to a perfect link. |
| `listener_clients` | Shares of `sdk` (the default), `webrtc`, `websocket` and `whep`; see browsers in a drill. |
| `client_clock_offset_ms` ~ | How wrong each client's wall clock is. |
| `address_change_every_s` ~ | The mean time between changes of a listener's address. |
| `stop_reading = { share, for_s ~ }` | These listeners freeze once. |
| `look_ups_per_s` | How often the backend looks a listener up, once all have come. Each answer is checked, and nobody is looked up more than once in 2 s. By default it reads 32 listeners, and one more in 5,000. |
| `impatient = { share, restart_after_ms ~, abandon }` | These listeners start again if they have no seat after that time. The share `abandon` of them quit instead. |

| `[scale]` | Meaning |
|---|---|
| `run_s`, `cells`, `voice_servers_per_cell`, `seats_per_server` | Required. |
| `regions`, `region_rtt_ms` ~ | A count or a list of names, and the round trip between regions. Cells, brokers and registry members are placed round-robin, and listeners are in their cell's region. Speakers are in the first region, or in their cell's with `speakers_in_different_cells`. |
| `machines` | How many voice servers each machine of a cell has, as in `[2, 1, 1]`. The default is one each. The first machines also have the bridges and the directory, except on many hosts, where the host list places those. |
| `frames_per_datagram` | Fixes the bundle at 1 to 6 frames, unless `--frames-per-datagram` or the host list does. |
| `shards` | How many threads of each voice server serve its listeners. The default is 1 in the simulation, where each has a core of its own. Real servers share the machine's cores out. |
| `datagram_cost_us` | In the simulation, the time that a voice server takes to send or receive a datagram. It has no effect on real processes. |
| `brokers_per_lane`, `bridges_per_lane` | Working brokers, and bridges in each cell. By default a lane has one broker, or two with four cells or more, and one bridge; and more for every 2,000 rooms, or 2,000 in a cell. It also has a spare broker. With four regions or more, it has a broker and a spare in each. |

### Faults

| `[[faults]]` | Meaning |
|---|---|
| `at_s` ~, `for_s` ~ | The start and the length. Without `for_s` the fault is permanent, and after 5 s the cluster is judged as if it were healthy. |
| `repeat`, `every_s` ~ | How many times it fires, and how far apart. |
| `role` | The kind of victim: `voice`, `bridge`, `broker`, `registry`, `directory`, `control` (registry or directory), `speaker`, `machine`, `cell`, `region`, `lane_a` or `lane_b` (all of that lane's brokers and bridges). |
| `pick`, `do` | Which victim is chosen as the fault fires, and what happens to it. See the next tables. |
| `handoff_after_ms` ~ | Forces a hand-off this long after the fault starts, in the largest room of the pick's group, or else of the first group. From -1000 to 0, the hand-off starts first. |
| `just_after_ack` | Writes to the registry, and fires as the write is acknowledged. |
| `rejoin_s` | Limits the gap for listeners of a cell that the fault puts out of service. |

| `pick` | Victim |
|---|---|
| `random` (the default), `all` | Any one, or all. Only `all` can take the registry below its majority. A lost cell or region takes its directories along. |
| `busiest`, `most_rooms`, `most_roles` | The one with the most load, rooms or roles. |
| `leader`, `leader:GROUP` | A replica group's leader. For a `region`, the one with the registry's leader; on many hosts, the one that the seed gives. |
| `carrying:GROUP` | The one on the path by which the group's audio arrives first. |
| `carrying_speaker:GROUP`, `not_carrying_speaker:GROUP` | One that does, or does not, carry the speaker's audio. |
| `one_cell`, `largest_minority` | Those in the busiest cell, or as many as leave a majority. |
| `sick` | One that is already in another fault. The other picks skip those. |

| `do` | Effect |
|---|---|
| `crash`, `vanish`, `pause`, `destroy`, `power_loss`, `disk_loss`, `disk_rollback` | The process or its disk fails. |
| `slow_disk` (`sync_ms` ~), `slow` (`read_ms` ~), `clock_step` (`by_ms` ~) | Each sync takes that long, each datagram takes that long to read, or the clock jumps. |
| `lossy` (`loss` ~), `delay` (`by_ms` ~), `deaf_to_servers`, `mute_to_listeners`, `cut_from_other_cells` | Traffic is lost or delayed. |
| `cap` (`kbit_s` ~) | Each role sends through a link of that rate, with a queue of 1 s. |
| `cut_from_cells`, `cut_from_brokers`, `cut_from_voice_servers`, `cut_from_registry` | The victim loses only those peers. If it is a `leader`, the cluster is judged as healthy again after 5 s. |
| `partition` | The victims lose the other nodes outside cells. Each cell, at random, still reaches one side or both. |
| `crash_loop` (`up_s` ~, `duplicate`) | The victim keeps crashing, and sends that share of its datagrams twice. |
| `flood` | The victim sends noise. A cell also sends requests, forged grants and forged reports of other cells. |
| `rolling_restart` | The victims restart in turn, spread over `for_s`. |
| `drain` | The victims get half of `for_s` to drain, and are then stopped. |

The `speaker` is whoever holds the floor in the largest room of the pick's group, or else of the first group. Its faults can be `crash`, `vanish`, `pause`, `lossy`, `delay`, `clock_step` and `deaf_to_servers`.
If a fault cannot be injected, the run is void and the output says what is needed.

### Browsers in a drill

`webrtc` and `websocket` listeners do on the wire what the browser client does, with its standby and its moves, but each keeps to its transport. `whep` listeners are stock players.
Each calls a voice node at random, as through a load balancer. A real drill has real TLS, ICE, DTLS and SRTP. The simulation has no TLS or HTTP, and so no `whep`.

- Every key of the report covers them. `latency_p99_ms` and `delivered` show the worst kind of client, and keys such as `whep_gap_ms` show each kind.
- For `whep` and `webrtc`, age and fencing are judged as a frame leaves the server, without the simulated link or the trunks.
- Their links have the drawn round trip, and no jitter, loss, stall, freeze or new address. Faults on a node's network leave its WebRTC port and its TCP alone.
- Not judged for them: concealment, `stale_send_s`, and a deposed broker's frames, which they cannot tell apart.
- WebSockets do not travel in trunks. A `webrtc` listener has one, and a `websocket` listener two. A `webrtc` listener that has lost its standby connects again, which counts in `bystanders_moved`.

### The kinds of schedule

| Kind of schedule | Faults | What is judged |
|---|---|---|
| The default | The audio's path loses one server, machine or cell at a time. Any or all of the registry and the directories fail | All violations, `gap_ms`, `gap_ms_with_no_control`, `rejoin_s` and `stale_send_s` |
| `--harsh` | A dozen overlapping faults, or partitions with a hand-off inside each. Speakers fail, clients freeze, and links lose up to 15% | Only durability, order, age and fencing: promises P1, P2, P3 and P5 |
| `--failover` | Up to six voice servers or machines fail in a row. Listeners are up to 200 ms away or on phones, and some cells are sold out | Violations, evictions and each kind of gap. With no fault, also `standby_share`. With one, also `settled_gap_ms` and `settled_frames_lost` |
| `--sources` | A stage, a backup encoder, a browser's two ways, twins or `speak --rtp`, on three hosts. One host at a time is killed, paused, cut off (also one way), slow or lossy | That no voice is missing for over 500 ms, that nothing is played twice, and `air` after each fault. It has no scenario file, so replay a seed with `--from` |
| `--stages` | Up to twelve voices that are heard as tracks, with those same faults. Calls keep changing the stage, and some race | For each voice: order, age, gain, that it is never missing for over 500 ms, and that it is not heard once it is off |
| `--recordings` | Short recorded shows with those sources, or with two apps that take turns. Each has one such fault, or loses a broker or a bridge | That each file has what was heard, once and in its place, and lists a gap only where speech is lacking |
| `--caps` | A capped room for which twice as many wait as it seats. Ten overlapping kills, pauses, cuts, drains and assignments, while listeners drop out, leave and vanish | That no frame is played by more than the cap, and that the room is full again at the end |
| `--upgrades` | The base build rolls forward, back and forward on two cells, and the level is raised. Between restarts, single nodes fail | All violations and `gap_ms` for apps, browsers and a stage, and that a recording is whole |

The first two kinds have 2 to 4 cells in 1 to 3 regions, wrong wall clocks, and a floor that keeps changing hands. A `--failover` schedule has 1 or 2 cells on 2 to 6 machines.
