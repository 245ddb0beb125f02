# The journal

One note for each decision: the problem, what was tried, what it measured, and why one way won. A note's figures and class
names are those of the commits that it names. [docs/](../docs/) describes the product as it is now.
The failover and the overload control of 0.1.0, which several notes tune, were replaced by [the roll call and one controller](decisions/roll-call.md).

## The shape

- [What cells and redundant paths teach this design](decisions/00-cells-and-redundant-paths.md)
- [Every role holds the whole catalog](decisions/catalog-everywhere.md)
- [The catalog at scale: readiness, whole copies and a power cut](decisions/catalog-at-scale.md)
- [One lane, two, or three](decisions/how-many-lanes.md)
- [Where to merge the lanes, and how long to hold](decisions/lane-merge.md)
- [A frame's age, without a wall clock](decisions/age-without-clocks.md)
- [The choice of cryptography](decisions/cryptography.md)
- [Answering from the address that was called](decisions/reply-address.md)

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
- [The directory: claims under tenures, and batches at two levels](decisions/directory.md)

## Finding and keeping a server

- [Doors with hints, in place of a signed cell map over HTTPS](decisions/doors.md)
- [Placement: random by free seats, over as many servers as the room needs](decisions/placement.md)
- [A standby is a reservation](decisions/reserve.md)
- [Who notices that a voice server is gone](decisions/failover.md)
- [A failover that does not wait for the listener](decisions/roll-call.md)
- [A second loss, and a standby that has failed unseen](decisions/spare.md)
- [The roll call on real processes](measurements/failover-on-real-processes.md)
- [A server that comes back empty](decisions/a-server-that-comes-back-empty.md)
- [Repeating frames against resending them](decisions/last-mile-loss.md)
- [When asking for help is the overload](decisions/overload-at-the-last-hop.md)
- [A full network must empty again](decisions/a-full-network.md)
- [A new address, and a listener that wakes](decisions/a-new-address.md)
- [Faults when the servers are nearly full](measurements/faults-near-capacity.md)
- [A lost neighbour's burst](decisions/a-lost-neighbours-burst.md)
- [Turning nine in ten away must cost almost nothing](decisions/a-flood-of-joins.md)
- [The cost of a join](measurements/the-cost-of-a-join.md)

## Speed

- [Running state machines on real sockets](decisions/real-threads-and-sockets.md)
- [The send path](decisions/send-path.md)
- [A frame path that allocates nothing, and what a listener weighs](decisions/frame-path.md)
- [What an idle cluster does](decisions/idling.md)
- [Ten thousand rooms on real sockets](measurements/ten-thousand-rooms.md)
- [Bundling](decisions/bundling.md)
- [Fewer bytes to each listener](decisions/fewer-bytes.md)
- [Encrypting once for many listeners](decisions/encrypting-once.md)
- [Audio on a core that the JVM also wants](decisions/sharing-a-core.md)
- [A survivor that stands still: audio had starved the compiler](decisions/a-survivor-stands-still.md)
- [Where a failover's 200 ms go](measurements/margin-in-a-failover.md)
- [A voice server's first seconds](decisions/start-up.md)

## Browsers

- [WHIP, RTP and WebSockets without a second relay](decisions/edges.md)
- [Failover for a player that knows nothing of it](decisions/webrtc-failover.md)
- [Packing and repair for WebRTC](decisions/webrtc-packing.md)
- [Fencing a player that has no clock](decisions/fencing-a-stock-player.md)
- [A standby, bundles and threads for WebSockets](decisions/websockets.md)
- [A room page that tells the truth, and the way through proxies](decisions/room-page-and-proxies.md)

## Running it

- [The canary listens to a real room, with a token that its cell makes](decisions/canary.md)
- [Knowing that the show is on air](decisions/on-air.md)
- [Replacing the cluster key under connected clients](decisions/replacing-keys.md)
- [Credentials that end when what they stand for does](decisions/credentials.md)
- [What rehearsing the operator's work found](measurements/rehearsing-operations.md)
- [Reading the code as a hostile client would](decisions/hardening.md)
- [Making a leak show in two hours](measurements/soak.md)

## Testing it

- [Judging 60 million frames a second without trusting the relay](decisions/the-judge.md)
- [Whose silence is it: the relay's or the link's](decisions/own-link.md)
- [The simulation, and whether it can find anything](decisions/simulation.md)
- [What a simulated listener costs](decisions/simulated-listeners.md)
- [A drill on many hosts with no conductor](decisions/drills-on-hosts.md)
- [An access network for a million simulated listeners](decisions/trunks.md)
- [The final at its full size, and the stampede that was in its way](measurements/the-final-at-full-size.md)
- [Climbing from one machine to a full cell](measurements/climbing-to-a-cell.md)
- [The runs of 0.1.0](measurements/runs-of-0.1.0.md)
- [The outside check's own faults](measurements/outside-check.md)

## Bugs

One note for each: who found it, how it showed, its cause, the fix, what that costs, and the test.

- [A follower acknowledged an entry that it had not synced](bugs/storage/acknowledged-before-sync.md)
- [`BrokerSlotVacant` stayed quiet when all brokers died](bugs/operations/all-brokers-dead-no-alert.md)
- [A broker told all its speakers of a slot's change in one turn](bugs/speakers/all-speakers-told-in-one-turn.md)
- [A restore took another cluster's backup](bugs/recovery/another-clusters-backup.md)
- [A member that started on another cluster's disk stopped the registry, and overwrote a healthy log](bugs/recovery/another-clusters-disk.md)
- [`ApiClient` dropped a base URL's path, and called a write refused that another member held](bugs/api/api-client-path-and-token.md)
- [A directory took assignments that its heap could not hold](bugs/operations/assignments-not-weighed.md)
- ["Leave the floor" put somebody on air](bugs/pages/back-button-opens-microphone.md)
- [The manual promised a backup for an application that is only silent](bugs/speakers/backup-and-a-silent-application.md)
- [A backup of a registry that was put back from an image replaced the good one](bugs/recovery/backup-of-an-image.md)
- [A backup of a registry that had lost its records replaced the good one](bugs/recovery/backup-of-nothing.md)
- [A backup to a pipe replaced the pipe](bugs/recovery/backup-replaces-pipe.md)
- [A bad cell kept moving the registry's lead](bugs/floor/bad-cell-moves-the-leader.md)
- [A member of the registry that was cut off removed a live room's only server](bugs/operations/blind-member-removes-live-nodes.md)
- [Losing one broker put the backup on air](bugs/speakers/broker-loss-swaps-source.md)
- [A broker that answered the registry but reached no cell was never replaced](bugs/floor/broker-that-reaches-no-cell.md)
- [A step of a browser's clock cost over a second of audio](bugs/browsers/browser-clock-step.md)
- [A proxy's 429 ended browser listeners for good](bugs/browsers/browser-ends-on-proxy-429.md)
- [A browser that lost UDP after connecting never turned to WebSocket](bugs/browsers/browser-no-fallback.md)
- [A browser speaker stayed on a node that reached no broker](bugs/browsers/browser-speaker-never-moves.md)
- [A browser speaker was handed a pass that was already old](bugs/browsers/browser-speakers-old-pass.md)
- [A browser on WebSocket stayed, silent, in a cell without a feed](bugs/browsers/browser-stays-in-unfed-cell.md)
- [Browser tests could fail when a server was busy for a moment](bugs/testing/browser-tests-and-busy-servers.md)
- [A listener is listed for some seconds in a cell that it gave up joining (open)](bugs/joins/called-off-move-is-listed.md)
- [A group whose disk had been full never elected a leader again](bugs/storage/candidate-on-a-full-disk.md)
- [A browser caster that loses UDP leaves its room silent for about 10 s](bugs/browsers/caster-without-udp-waits.md)
- [Removing a cell while a bridge elsewhere was down froze every floor](bugs/floor/cell-removal-freezes-the-floor.md)
- [A group has no leader if only a leaving member has the change of members](bugs/storage/change-only-at-a-leaver.md)
- [Clients went on trusting a revoked node](bugs/keys/clients-trust-a-revoked-node.md)
- [A wrong clock put two joins in the wrong order](bugs/joins/clocks-order-joins-wrongly.md)
- [Reading a cluster of 10,000 nodes held a member for seconds](bugs/api/cluster-read-stalls-registry.md)
- [One server out of its directory's reach blanked its whole cell in the console](bugs/pages/console-blind-to-a-cell.md)
- [The console's dialogs could act on, or speak of, another room](bugs/pages/console-ends-the-wrong-room.md)
- [Five wrong or missing statements in the console](bugs/pages/console-says-what-is-not-so.md)
- [Requests that are costly to parse held up audio, and kept newcomers out](bugs/api/costly-requests-stall-audio.md)
- [A power cut during `records set-members` left the group without a leader for good](bugs/storage/cut-in-a-change-of-members.md)
- [A log whose end was corrupt or missing passed for whole](bugs/storage/cut-log-passes-for-whole.md)
- [The listeners of a host that was cut from its cell were missing, and no cell was named silent](bugs/joins/cut-off-host-taken-for-dead.md)
- [Listeners of a server that was cut from its directory lost their assignments](bugs/joins/cut-off-server-loses-assignments.md)
- [In a lone cell with a dead bridge, a restore stops every floor (open)](bugs/listening/dead-bridge-after-a-moved-slot.md)
- [A cell whose servers and bridges had all died kept its listeners and its speaker](bugs/operations/dead-server-stays-on-air.md)
- [The demo ended void on two cores](bugs/testing/demo-void-on-two-cores.md)
- [A directory's replaced leader went on answering lists](bugs/joins/deposed-directory-answers.md)
- [The diagnosis gave causes that it could not know](bugs/api/diagnosis-guesses.md)
- [Players that cannot move used up a drain's asks](bugs/operations/drain-asks-the-same-players.md)
- [DTMF was taken for Opus, and padding hid Opus](bugs/speakers/dtmf-heard-as-audio.md)
- [Tests that were eased after a failure](bugs/testing/eased-tests.md)
- [A broker whose lane was edited looked well and carried nothing](bugs/operations/edited-lane-carries-nothing.md)
- [After `records restore --empty`, a cluster whose nodes started together never started](bugs/recovery/empty-restore-never-starts.md)
- [After `records restore --empty`, room ids and grants were issued again](bugs/recovery/empty-restore-reuses-ids.md)
- [After the brokers restarted in a break, an encoder that registered again was not heard](bugs/speakers/encoder-counts-below-the-marks.md)
- [A node that was behind took a name for the ended room](bugs/floor/ended-room-by-name.md)
- [The end of a room succeeded while its holder stayed on air](bugs/floor/ended-room-plays-on.md)
- [A wait for audio that never ended was in no histogram](bugs/listening/endless-gap-uncounted.md)
- [A TLS key exported by `openssl pkcs12` stopped its node](bugs/keys/exported-key-stops-node.md)
- [A step of `keys rotate-cluster` that failed was recorded](bugs/keys/failed-key-step-is-recorded.md)
- [A lane with a true delay of 220 ms carries nothing (open)](bugs/listening/far-lane-carries-nothing.md)
- [A few listeners' reports thinned everybody's audio](bugs/listening/few-listeners-thin-everybody.md)
- [A standby left out frames that were still in time](bugs/listening/first-burst-not-made-up.md)
- [After a flood, the simulated registry took a cell's directory for replaced](bugs/joins/flood-replaces-a-directory.md)
- [A forced drain of 0.2.0 got 422 when it was retried after the upgrade](bugs/operations/forced-drain-after-upgrade.md)
- [A place in another cluster's events was not told `missed`](bugs/joins/foreign-place-not-missed.md)
- [A retry applied twice once its key was forgotten](bugs/api/forgotten-key-applies-twice.md)
- [A frame of no duration threw on every voice server](bugs/speakers/frame-of-no-duration.md)
- [A removed listener plays one new frame as a cut ends](bugs/joins/frame-overtakes-a-removal.md)
- [A follower's full disk ran the leader out of memory](bugs/storage/full-disk-kills-leader.md)
- [The node's DTLS goodbye hung ffmpeg](bugs/speakers/goodbye-hangs-ffmpeg.md)
- [One old disk forked a group that had been grown from one member](bugs/recovery/grown-group-forks.md)
- [A hand-off among thousands of speakers stalled both brokers](bugs/floor/hand-off-told-to-every-speaker.md)
- [Listeners of a reopened room were seated in the ended one as a cut healed](bugs/joins/healing-cut-seats-in-ended-room.md)
- [New brokers numbered the holder below the listeners' marks](bugs/speakers/holder-numbered-too-low.md)
- [A 413 had no body, and a whole URL as a target got 404](bugs/api/http-refusals.md)
- [Doors kept sending newcomers to a directory whose disk hung](bugs/joins/hung-directory-takes-joins.md)
- [A member whose disk hung passed for ready](bugs/storage/hung-disk-passes-for-ready.md)
- [A leader whose disk hung in a snapshot never handed over](bugs/storage/hung-disk-stops-group.md)
- [`init` put both of a cell's lanes on one host](bugs/operations/init-puts-both-lanes-on-one-host.md)
- [`keys issue` did not finish what an interrupted one had begun](bugs/keys/interrupted-keys-issue.md)
- [Ctrl-C during `up` left a node that `down` could not stop](bugs/operations/interrupted-up-orphans-a-node.md)
- [`keys issue` without `cluster.history` brought a retired cluster key back](bugs/keys/issue-without-the-history.md)
- [The drill's judge reported an assignment lost that the directory had](bugs/testing/judge-takes-unlisted-for-lost.md)
- [After a quick change of the cluster key, listeners who lost their server never came back](bugs/keys/key-change-strands-listeners.md)
- [Key files were renamed with no sync of their folder](bugs/keys/key-files-not-synced.md)
- [`keys issue` on a host overwrote its nodes' identities](bugs/keys/keys-issue-on-a-host.md)
- [`remove-node` took the last member of a cell's directory](bugs/operations/last-directory-member-removed.md)
- [`remove-node` took the only bridge of a cell that had a broker](bugs/operations/last-fed-bridge-removed.md)
- [A broker that came during a pending grant did not carry the holder](bugs/floor/late-broker-carries-no-holder.md)
- [A process that has stood still plays some frames late (narrowed)](bugs/listening/late-frames-after-a-pause.md)
- [A late hello ended a listener's standby without a word](bugs/listening/late-hello-ends-the-standby.md)
- [A restored member that came back late overwrote all that was acknowledged since](bugs/recovery/late-restore-overwrites.md)
- [A first frame took over a second in six cells](bugs/joins/late-server-delays-joins.md)
- [A speaker whose frames were all too late kept its backup off the air](bugs/speakers/late-speaker-keeps-backup-out.md)
- [One late speaker made a far cell take its brokers for dead](bugs/speakers/late-speaker-unfeeds-other-rooms.md)
- [Losing the leader and a broker in a hand-off silenced the room for 1.8 s](bugs/floor/leader-and-broker-lost-in-a-hand-off.md)
- [A new leader led for ever, and took no write](bugs/storage/leader-never-ready.md)
- [Lists and counts lacked listeners who were moving between cells](bugs/joins/list-lacks-movers.md)
- [`listen --out -` behind a slow reader dropped its last 20 s](bugs/operations/listen-drops-its-tail.md)
- [`listen --out -` left its player behind after a stall](bugs/operations/listen-leaves-its-player-behind.md)
- [A caster whom everybody heard was reported lost](bugs/speakers/live-speaker-reported-lost.md)
- [A group's only member waited for a retired one, and nothing said so](bugs/storage/lone-member-waits-unseen.md)
- [A restore of a group of one onto more members was withdrawn](bugs/recovery/lone-member-withdraws-restore.md)
- [In a cluster of one cell the vote never moved to the lane's other bridge](bugs/floor/lone-vote-never-moves.md)
- [A phone on a train once heard nothing for 8 s (open)](bugs/listening/long-silence-of-a-phone.md)
- [A speaker's long token did not fit in its hello](bugs/speakers/long-speaker-token.md)
- [A lopsided link between regions had frames played late (narrowed)](bugs/listening/lopsided-link.md)
- [Two browser tests failed now and then with a loss of -1](bugs/listening/loss-figure-below-zero.md)
- [A lossy machine beside a paused server cost over 500 ms](bugs/listening/lossy-machine-and-paused-server.md)
- [Loss between brokers and the registry reported connected speakers lost](bugs/listening/lossy-roll-call.md)
- [A lost host kept its cell's directory from forgetting anybody](bugs/joins/lost-host-stops-sweeps.md)
- [With two or three cells, one lying cell can get a fenced speaker played in another (open)](bugs/floor/lying-cell-among-three.md)
- [Some of a mass ban got 200 and heard on](bugs/joins/mass-removal-heard-on.md)
- [Anybody could read a node's metrics](bugs/keys/metrics-open-to-all.md)
- [With two of three cells gone, each `remove-cell` said to remove the other first](bugs/recovery/most-cells-gone.md)
- [A listener who changed servers through loss was off the list](bugs/joins/moving-listener-unlisted.md)
- [Replacing the authority broke TLS](bugs/keys/new-authority-breaks-tls.md)
- [A room that had got 201 was said not to exist](bugs/joins/new-room-said-not-to-exist.md)
- [Replacing a group's only member began a second, empty group](bugs/recovery/newcomer-founds-second-group.md)
- [The eighth `keys rotate-token` wrote a key set that no node starts with](bugs/keys/ninth-token-key.md)
- [A WebSocket listener behind a proxy had no standby](bugs/browsers/no-standby-behind-a-proxy.md)
- [OBS could not end its WHIP session](bugs/speakers/obs-cannot-hang-up.md)
- [A removed cell's directory member came back with its disk, and led a second directory](bugs/recovery/old-directory-member-forks.md)
- [A far phone that had not reached its standby lost over 500 ms](bugs/listening/old-hello-dates-a-standby.md)
- [An older `jwks.json` brought a retired token key back](bugs/keys/old-key-set-trusted-again.md)
- [A replaced speaker came back, took the air and ended its successor](bugs/speakers/old-speaker-ends-the-new.md)
- [A speaker on WebSocket was told that it was on air while its uplink stalled](bugs/speakers/on-air-while-uplink-stalls.md)
- [A browser speaker that had lost UDP was told that it was on air](bugs/browsers/on-air-without-udp.md)
- [One wrong wall clock undid removals and cut drains short](bugs/listening/one-clock-dates-all.md)
- [`init` put a small cell's assignments on one disk](bugs/joins/one-disk-holds-a-directory.md)
- [One host with no token could block a node's joins](bugs/joins/one-host-blocks-joins.md)
- [In a cluster of one cell, losing one host froze the floor](bugs/floor/one-host-freezes-one-cell.md)
- [One room's admin could use up the cluster's removals and open calls](bugs/operations/one-room-uses-up-the-cluster.md)
- [Two encoders with one SSRC took the air from each other (open)](bugs/speakers/one-ssrc-takes-turns.md)
- [An encoder was taken for the slower twin of another](bugs/speakers/one-ssrc-two-encoders.md)
- [One ticket held a seat on every server, and a standby played to somebody who was not listed](bugs/joins/one-ticket-many-seats.md)
- [A bridge that sends to its broker, and gets nothing from it, counts as fed (open)](bugs/operations/one-way-cut-bridge-counts.md)
- [An overloaded broker dropped the largest room's audio with the small rooms'](bugs/listening/overloaded-broker-drops-the-final.md)
- [A listener whose `onFrame` kept the audio's pace lost its seat every 7 s](bugs/browsers/paced-reader-loses-seat.md)
- [A speaker's token with base64 padding got no answer, and leaked a socket](bugs/listening/padded-token-leaks-sockets.md)
- [The room page said that no server could take a listener who was hearing](bugs/pages/page-denies-audio.md)
- [The room page gave up a grant that then came through](bugs/pages/page-gives-up-a-grant.md)
- [After an outage the room page went on air again unasked](bugs/pages/page-goes-live-after-outage.md)
- [The room page showed a speaker whose tab had crashed, and Listen waited for a prompt](bugs/pages/page-hides-lost-speaker.md)
- [The room page said "You are not on air" while the room heard the microphone](bugs/pages/page-hides-open-microphone.md)
- [The room page stayed on air when the floor left and came back unseen](bugs/pages/page-misses-a-lost-floor.md)
- [The room page could wait for ever with an open microphone](bugs/pages/page-waits-with-open-microphone.md)
- [The tools took a damaged or half-filled disk for a whole one](bugs/storage/partial-disks-pass-for-whole.md)
- [A pause of a listener's thread was taken for a sleep, and cost frames](bugs/listening/pause-taken-for-sleep.md)
- [A paused RTP twin put the backup on air, and played its old audio](bugs/speakers/paused-twin-airs-the-backup.md)
- [Every listener pinged a server that had only paused](bugs/listening/pings-after-a-pause.md)
- [A slot's planned move leaves its rooms on one lane for over 500 ms (open)](bugs/floor/planned-move-leaves-one-lane.md)
- [A power cut that saved sectors out of order counted as damage](bugs/storage/power-cut-counts-as-damage.md)
- [The presence recipe dropped listeners who were still there](bugs/joins/presence-drops-listeners.md)
- [Presence lost events without saying `missed`](bugs/joins/presence-never-says-missed.md)
- [A few readers of one room's presence got other rooms' reads refused](bugs/joins/presence-takes-all-reads.md)
- [The registry's probe made a broker forget that it was behind](bugs/operations/probe-hides-newer-catalog.md)
- [A read could take over the promised 3 s](bugs/api/read-over-three-seconds.md)
- [A cell that was removed, and added again on new nodes, never got a directory](bugs/recovery/readded-cell-never-starts.md)
- [Many readers of a list made a healthy cell silent](bugs/api/readers-silence-a-cell.md)
- [A listener who had been let back in ended with REMOVED](bugs/joins/readmitted-listener-removed.md)
- [A restarted broker was ready before it carried its lane](bugs/operations/ready-before-carrying.md)
- [The presence recipe could be read as waiting for a dead cell](bugs/joins/recipe-waits-for-a-dead-cell.md)
- [A recovery rolled a running majority back](bugs/recovery/recover-beside-live-majority.md)
- [A recovery of five members with two survivors never ended](bugs/recovery/recover-five-never-starts.md)
- [A registry with 100,000 rooms never came back from a recovery](bugs/recovery/recovery-drowns-in-barriers.md)
- [A restore or a recovery erased every event](bugs/recovery/recovery-erases-events.md)
- [On two hosts, the recovery's runbook took every room off the air for good](bugs/recovery/recovery-keeps-dead-voters.md)
- [A refused write was applied when repeated under its key](bugs/api/refusal-forgotten.md)
- [A join that was refused or given up ended the participant's working session](bugs/joins/refused-join-ends-a-session.md)
- [A refused join ended a phone that had been offline for over 70 s](bugs/joins/refused-join-ends-returning-phone.md)
- [A mistyped `aud` on the cluster's own key locked the commands out](bugs/keys/refused-key-set-locks-commands-out.md)
- [Voice servers waited for frames that both brokers had refused](bugs/storage/refused-start-of-a-turn.md)
- [The registry deposed both of a room's healthy brokers](bugs/floor/registry-deposes-both-lanes.md)
- [A removed listener heard again after its cell had been deaf](bugs/joins/removal-forgotten-while-deaf.md)
- [A refused `remove-cell` had removed half of the cell](bugs/operations/remove-cell-half-applied.md)
- [`remove-node` took the last broker that worked](bugs/operations/remove-node-silences-all.md)
- [Removed cells that the cluster file still listed stopped every floor after a restore or a recovery](bugs/recovery/removed-cells-freeze-floors.md)
- [Cells that were removed after the backup stop every floor after a restore (open)](bugs/recovery/removed-cells-in-the-backup.md)
- [A removal got 200 while a cell that could not be heard played on](bugs/joins/removed-listener-hears-on.md)
- [A removed node is trusted until it is revoked](bugs/keys/removed-node-still-trusted.md)
- [A removed WHEP player heard on from its standby](bugs/browsers/removed-player-hears-its-standby.md)
- [A replaced WHEP player heard on after its participant's removal](bugs/browsers/removed-player-lingers.md)
- [A restore that opened an ended room again let its removed participants in](bugs/recovery/reopened-room-forgets-removals.md)
- [A repeated webhook post could hold more events, under a new id](bugs/api/repeated-post-changes.md)
- [Repeats of one RTP registration ended another](bugs/speakers/repeats-evict-the-backup.md)
- [A directory that had been replaced, and still ran, took joins and answered for its cell](bugs/recovery/replaced-directory-returns.md)
- [A grown group's first member founded a second when its disk was replaced as it ran](bugs/recovery/replaced-disk-founds-again.md)
- [An entry that replaced a synced one was acknowledged before its own sync](bugs/storage/replaced-entry-acknowledged-early.md)
- [After a called-off move, a listener ignored that it was replaced](bugs/joins/replaced-listener-fights-back.md)
- [A registry that had been restored on other hosts came back, and acknowledged writes](bugs/recovery/replaced-registry-returns.md)
- [A broker or bridge that restarted with the registry down left its lane silent](bugs/floor/restart-without-the-registry.md)
- [A cell that came back counted the listeners that it had when it died](bugs/joins/restarted-cell-counts-ghosts.md)
- [A restore that was run as root left a member that could not start](bugs/recovery/restore-as-root.md)
- [After a restore, the barrier took the word of a broker that had lost its slot](bugs/recovery/restore-asks-the-wrong-broker.md)
- [A restore brought back a drain that had been called off, and the voice server exited](bugs/recovery/restore-brings-back-a-drain.md)
- [A restore gave votes back to cells that had been removed, and silenced every room](bugs/recovery/restore-brings-back-voters.md)
- [After a restore from before a cell was added, two speakers had the floor](bugs/recovery/restore-forgets-newer-voters.md)
- [A restore let removed participants back in, and took any one cell's word for others](bugs/recovery/restore-forgets-removals.md)
- [A restore in the operator's own folder reported success](bugs/recovery/restore-in-the-operators-folder.md)
- [After a founding on a fast clock, a restore gave event ids out twice](bugs/recovery/restore-reuses-event-ids.md)
- [After a restore, voice servers whose bridges were newer than the backup stayed deaf](bugs/recovery/restore-strands-voice-servers.md)
- [Running nodes never found a registry that was restored on other hosts](bugs/recovery/restored-registry-not-found.md)
- [`keys retire-tokens` dropped the backend's own key](bugs/keys/retire-tokens-drops-backends-key.md)
- [Revocations that ran at the same time overwrote each other](bugs/keys/revocations-lost.md)
- [A role's thread ended while its process lived](bugs/operations/role-dies-and-process-lives.md)
- [After a restore, a room that was made again under its name had two speakers](bugs/recovery/room-made-again-after-a-restore.md)
- [Drains went unanswered or were refused for empty rooms, and the overview missed small rooms](bugs/api/rooms-counted-one-by-one.md)
- [A roster lacked a phone that came back after its owner had used another device](bugs/joins/roster-lacks-returning-phone.md)
- [The cluster's own token key lost its audience](bugs/keys/rotate-token-drops-audience.md)
- [A backup RTP encoder displaced a healthy one](bugs/speakers/rtp-backup-displaces-the-caster.md)
- [An RTP registration did not outlive its node](bugs/speakers/rtp-registration-lost-in-a-restart.md)
- [A repeated RTP registration left its first `Location` dead](bugs/speakers/rtp-repeat-kills-location.md)
- [A restored RTP registration ended the one that had replaced it](bugs/recovery/rtp-restore-overtakes-a-request.md)
- [A rush was refused while seats were free (partly open)](bugs/joins/rush-refused-with-seats-free.md)
- [Closing two clients from each other's events hung the app](bugs/listening/sdk-close-deadlock.md)
- [With its URL's doors down, a short dropout stranded an SDK client](bugs/joins/sdk-stuck-on-dead-door.md)
- [A second grant beside a broker's fault silenced the room](bugs/floor/second-grant-leaves-silence.md)
- [Voice servers and bridges did not hand a removal back after a restore](bugs/joins/servers-hand-no-removal-back.md)
- [`set-members` reported success for a new address, and changed nothing](bugs/storage/set-members-ignores-address.md)
- [A full network behind a short queue gives gaps over 500 ms (open)](bugs/listening/shallow-queue.md)
- [A server went on shedding for 12 s after a queue had gone](bugs/listening/sheds-after-the-queue-has-gone.md)
- [A server that was short of CPU sometimes shed more than it had to](bugs/listening/sheds-too-much.md)
- [One room's short frames thinned every room](bugs/listening/short-frames-thin-everybody.md)
- [Hand-offs beside faults can still leave over 500 ms of silence (open)](bugs/floor/silence-in-random-hand-offs.md)
- [A silent cell was taken to be empty](bugs/operations/silent-cell-taken-for-empty.md)
- [A holder who sent nothing was reported on air](bugs/speakers/silent-holder-on-air.md)
- [`set-members` with a silent newcomer stopped a healthy group](bugs/recovery/silent-newcomer-stops-group.md)
- [A planned move took away a cell's or a room's only lane](bugs/floor/slot-move-takes-the-only-lane.md)
- [A slow `onFrame` was reported as a lost feed](bugs/listening/slow-event-looks-like-a-lost-feed.md)
- [A listener on a link that was too slow was not told why it heard nothing](bugs/listening/slow-link-gives-no-cause.md)
- [Writes take up to 6.9 s to return after a power cut under 700 busy rooms](bugs/storage/slow-return-after-a-power-cut.md)
- [A registry of one could never remove a member that it had replaced](bugs/storage/small-registry-keeps-old-member.md)
- [`speak --live` sent a backlog as fresh](bugs/speakers/speak-live-falls-behind.md)
- [A speaker knew only the doors of its URL](bugs/speakers/speaker-learns-no-doors.md)
- [A speaker stayed with deposed brokers](bugs/speakers/speaker-stays-with-deposed-brokers.md)
- [A server that was cut from its directory was judged by its last heartbeat](bugs/operations/stale-heartbeat-believed.md)
- [`keys issue` kept a TLS certificate for a node's old address](bugs/keys/stale-tls-certificate.md)
- [A stalled WebSocket was not told its end, or its receipt](bugs/browsers/stalled-socket-loses-its-end.md)
- [In a cell that was being left, listeners redialled a standby without a pause](bugs/listening/standby-redial-storm.md)
- [`records status` succeeded with a member cut off](bugs/storage/status-passes-cut-off-member.md)
- [A stock WHEP player outlived one lost server and no second](bugs/browsers/stock-player-outlives-one-loss.md)
- [A stock WHEP player went silent after its standby had adopted it](bugs/browsers/stock-player-shut-out.md)
- [A member of a Raft group could never finish closing](bugs/operations/stop-hangs.md)
- [An ordinary stop logged a bug](bugs/operations/stop-logs-a-bug.md)
- [`stop-waiting` on a disk that was put back from an image loses writes (open)](bugs/recovery/stop-waiting-on-an-image.md)
- [A lease woke from a suspend as young as it had fallen asleep](bugs/floor/suspend-stops-the-clock.md)
- [Twelve takeovers in one silence can leave a stock player deaf](bugs/browsers/takeovers-in-a-silence.md)
- [Each takeover added the other source's sequence to the count](bugs/speakers/takeovers-overflow.md)
- [A test could wait for ever, and the build with it](bugs/testing/test-waits-for-ever.md)
- [A token's distant dates overflowed](bugs/keys/token-dates-overflow.md)
- [A token for another service was accepted](bugs/keys/token-for-another-service.md)
- [A WHEP redirect showed the token in its URL](bugs/keys/token-in-a-redirect.md)
- [A tunnelled speaker kept both lanes on one door](bugs/speakers/tunnels-share-a-door.md)
- [One lost host took both lanes of a tunnelled speaker](bugs/speakers/tunnels-share-a-host.md)
- [A restarted twin followed the backup](bugs/speakers/twin-follows-the-backup.md)
- [An RTP twin that lost a packet before a pause played the next one again](bugs/speakers/twin-repeats-a-frame.md)
- [An RTP twin that restarted while its encoder paused played packets twice](bugs/speakers/twin-restarted-in-a-pause.md)
- [One participant heard in two cells, and was counted twice](bugs/joins/two-devices-in-two-cells.md)
- [Two members of three wait for the third](bugs/storage/two-of-three-wait.md)
- [Two tests of joins passed by their seeds' luck](bugs/testing/two-tests-of-luck.md)
- [While a cell's directory was down, its last fed bridge could be removed](bugs/operations/unfed-bridge-counts.md)
- [While a cell's directory was down, the only broker that fed it could be removed](bugs/floor/unfed-lane-passes-for-a-broker.md)
- [A neighbour without a feed kept browsers out of a healthy server](bugs/browsers/unfed-neighbour-locks-browsers-out.md)
- [Unfinished requests with no token filled a node's memory](bugs/api/unfinished-requests-fill-memory.md)
- [The unit allowed fewer descriptors than the node allows connections](bugs/operations/unit-has-too-few-descriptors.md)
- [The SDK said that a room had ended when it was merely unknown](bugs/joins/unknown-room-said-to-have-ended.md)
- [A follower left its group for 2 s over a snapshot that it did not need](bugs/storage/unneeded-snapshot.md)
- [Two `up` at once left nodes that `down` could not find](bugs/operations/up-twice-orphans-nodes.md)
- [RTP twins that had waited for the floor played packets twice](bugs/speakers/waiting-twins-count-apart.md)
- [One odd answer stopped a webhook for good](bugs/api/webhook-stops-for-good.md)
- [A webhook is posted only to the first address of its name](bugs/api/webhook-tries-one-address.md)
- [A WebRTC listener was left without a standby, sometimes unawares](bugs/browsers/webrtc-without-standby.md)
- [After a takeover, a WHEP session could not be deleted](bugs/browsers/whep-delete-after-takeover.md)
- [A repeated DTLS flight stopped ffmpeg's audio](bugs/speakers/whip-repeat-stops-ffmpeg.md)
- [A WHIP encoder that kept restarting evicted a waiting RTP registration](bugs/speakers/whip-restarts-evict-rtp.md)
- [A registry that had lost every disk began a new catalog beside running nodes](bugs/recovery/wiped-registry-seeds-afresh.md)
- [A node that had refused to start still wrote to its folder](bugs/storage/write-after-refused-start.md)
- [Restoring the wrong backup, and then the right one, let removed participants back in](bugs/recovery/wrong-backup-drops-removals.md)
