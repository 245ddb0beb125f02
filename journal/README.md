# The journal

One note for each decision: the problem, what was tried, what it measured, and why one way won. A note's figures and class
names are those of the commits that it names. [docs/](../docs/) describes the product as it is now.
The failover and the overload control of 0.1.0, which several notes tune, were replaced by [the roll call and one controller](decisions/roll-call.md).

## The shape

- [What cells and redundant paths teach this design](decisions/00-cells-and-redundant-paths.md)
- [Every role holds the whole catalog](decisions/catalog-everywhere.md)
- [The catalog at scale: readiness, whole copies and a power cut](decisions/catalog-at-scale.md)
- [Levels: how two builds work together](decisions/levels.md)
- [Messages on their way down](decisions/messages-downward.md)
- [One lane, two, or three](decisions/how-many-lanes.md)
- [Where to merge the lanes, and how long to hold](decisions/lane-merge.md)
- [A frame's age, without a wall clock](decisions/age-without-clocks.md)
- [The choice of cryptography](decisions/cryptography.md)
- [Answering from the address that was called](decisions/reply-address.md)
- [Splitting the voice server](decisions/voice-server-packages.md)
- [A frame's age, with the servers' wall clocks](decisions/age-with-wall-clocks.md)
- [A room's lanes are in two regions](decisions/lanes-in-two-regions.md)
- [A room's brokers follow its people](decisions/rooms-follow-people.md)
- [One checkpoint numbers a speaker's sources](decisions/source-numbering.md)
- [RTP twins are declared, and replayed audio is dropped where the lanes meet](decisions/rtp-twins.md)
- [The operator sets the catalog's budget](decisions/catalog-budget.md)
- [One hub and several shards in a voice server](decisions/hub-and-shards.md)
- [Any awake thread runs an overdue turn](decisions/helping-a-stalled-thread.md)
- [Less work for each frame](decisions/less-for-each-frame.md)
- [Fewer wake-ups and fewer datagrams between voice servers](decisions/fewer-wake-ups.md)
- [What a frame of a small room costs](decisions/small-rooms.md)
- [A broker on several cores](decisions/broker-threads.md)
- [Main rooms get the spares](decisions/main-slots.md)
- [The catalog for a million rooms](decisions/catalog-for-a-million-rooms.md)
- [The player](decisions/the-player.md)
- [The Android library](decisions/the-android-library.md)
- [A C library by translation](decisions/a-c-library-by-translation.md)
- [The C library uses libopus](decisions/the-c-library-uses-libopus.md)
- [The player waits less](decisions/the-player-waits-less.md)
- [One clock for all live sound](decisions/one-clock-for-live-sound.md)
- [Lateness is measured at the source, and one rule guesses the rest](decisions/lateness-at-the-source.md)

## The floor and the records

- [The barrier, and fast hand-off](decisions/barrier.md)
- [The holder talks on until a hand-off can finish](decisions/notice.md)
- [The broker's lease is one second](decisions/lease-length.md)
- [How brokers are chosen, fenced and replaced](decisions/replacing-brokers.md)
- [The disk rule: distrust the disk at every start](decisions/disk-rule.md)
- [A leader that cannot work hands over](decisions/cut-off-leaders.md)
- [Operations that cannot silence or unfence a show](decisions/safe-operations.md)
- [Refusing what will not fit](decisions/running-out-of-memory.md)
- [Any member answers, from its own log](decisions/serving-the-api.md)
- [Proving in CI that an upgrade rolls](decisions/proving-upgrades.md)
- [The directory: claims under tenures, and batches at two levels](decisions/directory.md)
- [A restore waits for every broker](decisions/a-restore-waits-for-brokers.md)
- [A deposed broker carries its lane through the barrier](decisions/moving-a-slot.md)
- [Silence when a server is lost in a hand-off](decisions/silence-in-a-hand-off.md)
- [Idempotency keys are kept by age](decisions/keys-for-15-minutes.md)
- [Snapshots are tagged rows](decisions/tagged-snapshots.md)
- [The directory commits assignments, and keeps seats in memory](decisions/seats-in-memory.md)
- [Drains and moves: what is unknown is refused, or waited for](decisions/unknown-means-wait.md)
- [A base says when its source began](decisions/bases-carry-their-birth.md)
- [Barriers and calls wait in queues](decisions/barrier-queues.md)
- [The registry refuses overload in one line](decisions/registry-overload.md)
- [A backend's messages go through the registry's log](decisions/a-backends-messages.md)
- [A recount goes to its asker, at its asker's pace](decisions/recounts.md)
- [Nobody is judged silent by a node that is not listening](decisions/not-listening.md)
- [A member's work grows with hand-offs, and not with the cluster](decisions/registry-traffic.md)
- [A far registry gathers for as long as its distance allows](decisions/a-far-registry.md)
- [Replacing a broker that sheds its audio made the night worse](decisions/a-slow-broker.md)
- [A drill's hosts follow the reference clock](decisions/hosts-follow-the-clock.md)
- [Look-ups come after joins](decisions/look-ups-after-joins.md)
- [A cued hand-off](decisions/cued-hand-off.md)
- [Cheaper hand-offs, and refusals that cost the leader nothing](decisions/cheaper-hand-offs.md)
- [Mixing several voices before the floor](decisions/mixing-before-the-floor.md)
- [Mixers use libopus, in processes of their own, and only where a mix is needed](decisions/mixers-in-processes.md)
- [Each voice as its own track](decisions/tracks.md)
- [A speaker's messages, and a player's delay](decisions/messages-in-the-clients.md)
- [Messages, reactions, hands and a delay in browsers](decisions/messages-in-browsers.md)
- [Reactions and raised hands](decisions/reactions-and-hands.md)
- [Players mix a stage themselves](decisions/mixing-in-the-client.md)
- [Two recorders whose copies meet in the store](decisions/recording.md)
- [Timeouts, caps and totals from one feed of changed counts](decisions/rooms-that-clean-up.md)
- [Members compare their state](decisions/comparing-members.md)
- [Marks that are stuck are reported, and brokers judge sources by arrival](decisions/healing-the-numbering.md)
- [Each tape has its own clock](decisions/a-tapes-own-clock.md)
- [Pieces are deleted only by proof](decisions/deleting-by-proof.md)
- [What proves that a recording is whole](decisions/proof-of-a-whole-recording.md)
- [Fencing without wall clocks](decisions/leeway.md)
- [A broker holds over on its own lease](decisions/holdover-by-lease.md)
- [Each cell holds a share of a room's cap](decisions/shares-of-a-cap.md)
- [One owner for each seat of a cap](decisions/one-owner-for-a-cap.md)

## Finding and keeping a server

- [Doors with hints, in place of a signed cell map over HTTPS](decisions/doors.md)
- [Placement: random by free seats, over as many servers as the room needs](decisions/placement.md)
- [A standby is a reservation](decisions/reserve.md)
- [Who notices that a voice server is gone](decisions/failover.md)
- [A failover that does not wait for the listener](decisions/roll-call.md)
- [A second loss, and a standby that has failed unseen](decisions/spare.md)
- [A server that comes back empty](decisions/a-server-that-comes-back-empty.md)
- [Repeating frames against resending them](decisions/last-mile-loss.md)
- [When asking for help is the overload](decisions/overload-at-the-last-hop.md)
- [A full network must empty again](decisions/a-full-network.md)
- [A slow link gets less](decisions/a-slow-link-gets-less.md)
- [A queue may drain by itself](decisions/a-queue-may-drain-by-itself.md)
- [The last gaps on slow machines](decisions/the-last-gaps-on-slow-machines.md)
- [A listener that is behind](decisions/a-listener-that-is-behind.md)
- [What the paused broker hid: full hosts, the tunnel, and a rejoin on slow servers](decisions/what-the-paused-broker-hid.md)
- [A new address, and a listener that wakes](decisions/a-new-address.md)
- [A lost neighbour's burst](decisions/a-lost-neighbours-burst.md)
- [Turning nine in ten away must cost almost nothing](decisions/a-flood-of-joins.md)
- [Gaps on bad links](decisions/gaps-on-bad-links.md)
- [Reaching a phone that has only one IP family](decisions/both-ip-families.md)
- [One admission queue for each thread](decisions/admission-queue.md)
- [A resumption that an app can save](decisions/saved-resumption.md)
- [An app that restores what it saved is a new device](decisions/restored-app-is-a-new-device.md)
- [A crowd's requests for help kept a resumed stampede from ending](decisions/settling-after-a-join.md)
- [A slow host in a stampede](decisions/a-slow-host-in-a-stampede.md)
- [Racing the probes, and a door that makes an offer](decisions/racing-probes.md)
- [Doors that know regions and dead cells](decisions/doors-know-regions.md)
- [Can a listener do with fewer failover mechanisms?](decisions/fewer-failovers.md)
- [One slow host among many](decisions/a-gray-server.md)
- [Slow machines get fewer listeners](decisions/slow-machines.md)
- [Nobody rests while a server idles](decisions/work-conserving-admission.md)
- [No cliffs at the door](decisions/no-cliffs-at-the-door.md)
- [Seats are not lent](decisions/seats-are-not-lent.md)
- [Goodbyes end a show, and a token may guess](decisions/goodbyes-end-a-show.md)
- [Warm before the crowd comes](decisions/warm-before-the-crowd.md)
- [A private address for peers](decisions/private-addresses.md)

## Speed

- [Running state machines on real sockets](decisions/real-threads-and-sockets.md)
- [The send path](decisions/send-path.md)
- [A frame path that allocates nothing, and what a listener weighs](decisions/frame-path.md)
- [What an idle cluster does](decisions/idling.md)
- [Bundling](decisions/bundling.md)
- [Fewer bytes to each listener](decisions/fewer-bytes.md)
- [Encrypting once for many listeners](decisions/encrypting-once.md)
- [Audio on a core that the JVM also wants](decisions/sharing-a-core.md)
- [A survivor that stands still: audio had starved the compiler](decisions/a-survivor-stands-still.md)
- [A voice server's first seconds](decisions/start-up.md)
- [One send schedule for three transports](decisions/one-send-schedule.md)
- [Whole waves to the outlet, and the pings that stayed](decisions/whole-waves.md)
- [AF_XDP by default](decisions/af-xdp-by-default.md)
- [Compact bodies, and what repairs cost](decisions/compact-bodies-and-repairs.md)
- [A directory's seats lie in flat tables](decisions/flat-directory.md)
- [What a join commits: ruled first, bare, or split](decisions/what-a-join-commits.md)
- [The last of a rejoin](decisions/the-last-of-a-rejoin.md)
- [A rejoin on full hosts](decisions/a-rejoin-on-full-hosts.md)
- [Cheaper signatures](decisions/cheaper-signatures.md)
- [What a talking room costs a broker](decisions/cheaper-brokers.md)
- [A voice server that is short of CPU](decisions/short-of-cpu.md)

## Browsers

- [WHIP, RTP and WebSockets without a second relay](decisions/edges.md)
- [Failover for a player that knows nothing of it](decisions/webrtc-failover.md)
- [Packing and repair for WebRTC](decisions/webrtc-packing.md)
- [Fencing a player that has no clock](decisions/fencing-a-stock-player.md)
- [A standby, bundles and threads for WebSockets](decisions/websockets.md)
- [A room page that tells the truth, and the way through proxies](decisions/room-page-and-proxies.md)
- [A browser caster has two ways in](decisions/browser-caster-two-ways.md)
- [A browser notices a change of network by asking](decisions/browser-change-of-network.md)
- [A rush of browsers on one core](decisions/a-rush-of-browsers.md)
- [DTLS without a thread for each handshake](decisions/dtls-without-threads.md)
- [TLS hellos wait, and are answered off the sockets' thread](decisions/hellos-that-wait.md)
- [A listener's offer goes on its status socket](decisions/the-offer-on-the-socket.md)
- [The browser client in drills, and in the simulation](decisions/browsers-in-drills.md)
- [What a standby must skip goes as redundant audio](decisions/doubtful-frames-as-redundancy.md)
- [Warm for browsers, and no larger bundles in their rush](decisions/warm-for-browsers.md)
- [A rush of browsers, again](measurements/a-rush-of-browsers-again.md)
- [A stall costs a browser no new connection](decisions/a-stall-costs-no-connection.md)
- [Hellos wait while a server has no time for their joins](decisions/hellos-behind-joins.md)
- [A browser's resumption, and its change of room](decisions/browser-resumption.md)

## Running it

- [The canary listens to a real room, with a token that its cell makes](decisions/canary.md)
- [Knowing that the show is on air](decisions/on-air.md)
- [Replacing the cluster key under connected clients](decisions/replacing-keys.md)
- [Credentials that end when what they stand for does](decisions/credentials.md)
- [Reading the code as a hostile client would](decisions/hardening.md)
- [A speaker's status rests on what was said, not on what was missed](decisions/speaker-status.md)
- [Refuse layouts that cannot keep the promises](decisions/refuse-small-layouts.md)
- [Removed means distrusted](decisions/deny-list.md)
- [Brokers hand retired token keys back to the registry](decisions/brokers-hand-back-retired-keys.md)
- [A joined server's identity lasts while the catalog lists it](decisions/joined-servers.md)
- [SIGTERM drains a voice server without the registry](decisions/drain-on-sigterm.md)
- [DNS names are recorded, and a missing hairpin is emulated](decisions/names-and-hairpins.md)
- [Quality by survey](decisions/quality-by-survey.md)
- [The registry's members keep the cluster key](decisions/enrolling-without-the-cluster-key.md)
- [Inner rules leave the manual](decisions/inner-rules-leave-the-manual.md)

## Testing it

- [Judging 60 million frames a second without trusting the relay](decisions/the-judge.md)
- [Whose silence is it: the relay's or the link's](decisions/own-link.md)
- [The simulation, and whether it can find anything](decisions/simulation.md)
- [What a simulated listener costs](decisions/simulated-listeners.md)
- [A drill on many hosts with no conductor](decisions/drills-on-hosts.md)
- [A rig that gives a verdict](decisions/a-rig-that-gives-a-verdict.md)
- [A stall of a speakers' host is excused too](decisions/a-speakers-host-stalls.md)
- [An access network for a million simulated listeners](decisions/trunks.md)
- [A quick test loop](decisions/quick-test-loop.md)
- [CI on a busy host](decisions/ci-on-a-busy-host.md)
- [A crowd whose audio is dropped](decisions/a-deaf-crowd.md)
- [Simulated listeners on a core that is stolen](decisions/listeners-on-a-stolen-core.md)
- [A rig that no single thread can hold up](decisions/a-steadier-rig.md)
- [A listeners' host that is starved has stalled](decisions/a-starved-host-has-stalled.md)
- [One guided upgrade](decisions/one-guided-upgrade.md)
- [A large simulation runs on islands](decisions/simulation-on-islands.md)
- [A review of the tests that were eased for 0.4.0](decisions/review-of-eased-tests.md)
- [A review of the tests that were changed for 0.6.0](decisions/review-of-changed-tests-for-0.6.0.md)
- [A second review of the tests that were changed for 0.6.0](decisions/second-review-of-changed-tests-for-0.6.0.md)
- [A third review of the tests that were changed for 0.6.0](decisions/third-review-of-changed-tests-for-0.6.0.md)
- [A review of the tests that changed with messages](decisions/review-of-tests-for-messages.md)

- [Browser tests on a busy host](decisions/browser-tests-on-a-busy-host.md)
- [Judging messages, reactions and hands](decisions/judging-messages.md)

## Measurements

- [A crowd of WHEP players on one core](measurements/a-crowd-of-whep-players.md)
- [A voice server on many cores](measurements/a-voice-server-on-many-cores.md)
- [Cell rehearsals and tunnel failovers on 0.1.0](measurements/cells-and-tunnels-on-0.1.0.md)
- [Climbing from one machine to a full cell](measurements/climbing-to-a-cell.md)
- [The roll call on real processes](measurements/failover-on-real-processes.md)
- [Faults when the servers are nearly full](measurements/faults-near-capacity.md)
- [One full cell, with shards and one queue for joins](measurements/full-cell-with-shards.md)
- [The independent check of 0.4.0](measurements/independent-check.md)
- [Inside the drill: its constants, and figures from past runs](measurements/inside-the-drill.md)
- [Counters for debugging](measurements/counters-for-debugging.md)
- [Where a failover's 200 ms go](measurements/margin-in-a-failover.md)
- [An outside check of the promises, with shards and resumptions](measurements/outside-check-with-shards.md)
- [The outside check's own faults](measurements/outside-check.md)
- [The runs behind the promises, up to 0.3.0](measurements/promises-up-to-0.3.0.md)
- [What rehearsing the operator's work found](measurements/rehearsing-operations.md)
- [The runs of 0.1.0](measurements/runs-of-0.1.0.md)
- [The runs of 0.1.0 and 0.2.0, in full](measurements/runs-up-to-0.2.0.md)
- [Side by side, with shards](measurements/side-by-side-with-shards.md)
- [Side by side with the baseline](measurements/side-by-side-with-the-baseline.md)
- [The final and the whole night at full size](measurements/full-size.md)
- [Making a leak show in two hours](measurements/soak.md)
- [Talking rooms on 32 cores](measurements/talking-rooms.md)
- [Ten thousand rooms on real sockets](measurements/ten-thousand-rooms.md)
- [The cost of a join](measurements/the-cost-of-a-join.md)
- [The final at its full size, and the stampede that was in its way](measurements/the-final-at-full-size.md)
- [The player beside Chromium](measurements/the-player-beside-chromium.md)
- [What the fixes of 0.4.0 cost in speed](measurements/what-the-root-fixes-cost.md)
- [Why runs of a full cell are void](measurements/why-full-cells-are-void.md)
- [A whole show, and how many stages a broker can mix](measurements/a-whole-show.md)
- [Finals night and hand-offs, by thread](measurements/finals-night.md)
- [Servers that join and leave together](measurements/fleet.md)
- [How far a voice server's core is from the roofline](measurements/how-far-the-roofline-is.md)
- [What recording and the timers of empty rooms cost](measurements/recording-and-empty-rooms.md)
- [The released players, and first audio on each kind of network](measurements/released-players.md)
- [Side by side, after cheaper joins and hand-offs](measurements/side-by-side-after-cheaper-joins.md)
- [0.4.0 beside earlier builds](measurements/0.4.0-beside-earlier-builds.md)
- [What the first fixes of 0.5.0 cost](measurements/cost-of-the-fixes-in-0.5.0.md)
- [Where the time goes in 0.5.0](measurements/where-the-time-goes-in-0.5.0.md)
- [The first runs of `drill meet`, and one full cell](measurements/first-runs-of-the-meeting.md)
- [Cells, the final and the push on real machines, for 0.6.0](measurements/cells-and-finals-of-0.6.0.md)
- [One full cell with a fifth of its listeners in browsers](measurements/one-cell-with-browsers.md)
- [A spare takes over many rooms, and the night's hosts](measurements/taking-over-many-rooms.md)
- [What the stolen time of rented machines is](measurements/what-stolen-time-is.md)
- [The final on real machines, after the fixes for stalls](measurements/the-final-after-the-fixes-for-stalls.md)
- [The night on real machines, for 0.6.0](measurements/the-night-on-0.6.0.md)
- [The night on real machines, after the far registry's fixes](measurements/the-night-again.md)
- [One full cell with messages, with browsers, and rejoining](measurements/one-cell-with-messages.md)
- [The final with fewer trunks, which did not start](measurements/the-last-final-of-0.6.0.md)
- [0.6.0 beside 0.5.0 and Mumble](measurements/0.6.0-beside-0.5.0.md)
- [The independent check of 0.6.0](measurements/the-independent-check-of-0.6.0.md)

## Bugs

[bugs/](bugs/README.md) has a note on each, by area.
