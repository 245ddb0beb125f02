# The journal

One note for each decision: the problem, what was tried, what it measured, and why one way won. A note's figures and class
names are those of the commits that it names. [docs/](../docs/) describes the product as it is now.
The failover and the overload control of 0.1.0, which several notes tune, were replaced by [the roll call and one controller](roll-call.md).

## The shape

- [What cells and redundant paths teach this design](00-cells-and-redundant-paths.md)
- [Every role holds the whole catalog](catalog-everywhere.md)
- [The catalog at scale: readiness, whole copies and a power cut](catalog-at-scale.md)
- [One lane, two, or three](how-many-lanes.md)
- [Where to merge the lanes, and how long to hold](lane-merge.md)
- [A frame's age, without a wall clock](age-without-clocks.md)
- [The choice of cryptography](cryptography.md)
- [Answering from the address that was called](reply-address.md)

## The floor and the records

- [The barrier, and fast hand-off](barrier.md)
- [The holder talks on until a hand-off can finish](notice.md)
- [The broker's lease is one second](lease-length.md)
- [How brokers are chosen, fenced and replaced](replacing-brokers.md)
- [The disk rule: distrust the disk at every start](disk-rule.md)
- [A leader that cannot work hands over](cut-off-leaders.md)
- [Operations that cannot silence or unfence a show](safe-operations.md)
- [Refusing what will not fit](running-out-of-memory.md)
- [Any member answers, from its own log](serving-the-api.md)
- [The directory: claims under tenures, and batches at two levels](directory.md)

## Finding and keeping a server

- [Doors with hints, in place of a signed cell map over HTTPS](doors.md)
- [Placement: random by free seats, over as many servers as the room needs](placement.md)
- [A standby is a reservation](reserve.md)
- [Who notices that a voice server is gone](failover.md)
- [A failover that does not wait for the listener](roll-call.md)
- [A second loss, and a standby that has failed unseen](spare.md)
- [The roll call on real processes](failover-on-real-processes.md)
- [A server that comes back empty](a-server-that-comes-back-empty.md)
- [Repeating frames against resending them](last-mile-loss.md)
- [When asking for help is the overload](overload-at-the-last-hop.md)
- [A full network must empty again](a-full-network.md)
- [A new address, and a listener that wakes](a-new-address.md)
- [Faults when the servers are nearly full](faults-near-capacity.md)
- [A lost neighbour's burst](a-lost-neighbours-burst.md)
- [Turning nine in ten away must cost almost nothing](a-flood-of-joins.md)
- [The cost of a join](the-cost-of-a-join.md)

## Speed

- [Running state machines on real sockets](real-threads-and-sockets.md)
- [The send path](send-path.md)
- [A frame path that allocates nothing, and what a listener weighs](frame-path.md)
- [What an idle cluster does](idling.md)
- [Ten thousand rooms on real sockets](ten-thousand-rooms.md)
- [Bundling](bundling.md)
- [Fewer bytes to each listener](fewer-bytes.md)
- [Encrypting once for many listeners](encrypting-once.md)
- [Audio on a core that the JVM also wants](sharing-a-core.md)
- [A survivor that stands still: audio had starved the compiler](a-survivor-stands-still.md)
- [Where a failover's 200 ms go](margin-in-a-failover.md)
- [A voice server's first seconds](start-up.md)

## Browsers

- [WHIP, RTP and WebSockets without a second relay](edges.md)
- [Failover for a player that knows nothing of it](webrtc-failover.md)
- [Packing and repair for WebRTC](webrtc-packing.md)
- [Fencing a player that has no clock](fencing-a-stock-player.md)
- [A standby, bundles and threads for WebSockets](websockets.md)
- [A room page that tells the truth, and the way through proxies](room-page-and-proxies.md)

## Running it

- [The canary listens to a real room, with a token that its cell makes](canary.md)
- [Knowing that the show is on air](on-air.md)
- [Replacing the cluster key under connected clients](replacing-keys.md)
- [Credentials that end when what they stand for does](credentials.md)
- [What rehearsing the operator's work found](rehearsing-operations.md)
- [Reading the code as a hostile client would](hardening.md)
- [Making a leak show in two hours](soak.md)

## Testing it

- [Judging 60 million frames a second without trusting the relay](the-judge.md)
- [Whose silence is it: the relay's or the link's](own-link.md)
- [The simulation, and whether it can find anything](simulation.md)
- [What a simulated listener costs](simulated-listeners.md)
- [A drill on many hosts with no conductor](drills-on-hosts.md)
- [An access network for a million simulated listeners](trunks.md)
- [The final at its full size, and the stampede that was in its way](the-final-at-full-size.md)
- [Climbing from one machine to a full cell](climbing-to-a-cell.md)
- [The runs of 0.1.0](runs-of-0.1.0.md)
- [The outside check's own faults](outside-check.md)

## Bugs

One note for each: who found it, how it showed, its cause, the fix, what that costs, and the test.

- [A follower acknowledged an entry that it had not synced](bug-acknowledged-before-sync.md)
- [`BrokerSlotVacant` stayed quiet when all brokers died](bug-all-brokers-dead-no-alert.md)
- [A broker told all its speakers of a slot's change in one turn](bug-all-speakers-told-in-one-turn.md)
- [A restore took another cluster's backup](bug-another-clusters-backup.md)
- [A member that started on another cluster's disk stopped the registry, and overwrote a healthy log](bug-another-clusters-disk.md)
- [`ApiClient` dropped a base URL's path, and called a write refused that another member held](bug-api-client-path-and-token.md)
- [A directory took assignments that its heap could not hold](bug-assignments-not-weighed.md)
- ["Leave the floor" put somebody on air](bug-back-button-opens-microphone.md)
- [The manual promised a backup for an application that is only silent](bug-backup-and-a-silent-application.md)
- [A backup of a registry that was put back from an image replaced the good one](bug-backup-of-an-image.md)
- [A backup of a registry that had lost its records replaced the good one](bug-backup-of-nothing.md)
- [A backup to a pipe replaced the pipe](bug-backup-replaces-pipe.md)
- [A bad cell kept moving the registry's lead](bug-bad-cell-moves-the-leader.md)
- [A member of the registry that was cut off removed a live room's only server](bug-blind-member-removes-live-nodes.md)
- [Losing one broker put the backup on air](bug-broker-loss-swaps-source.md)
- [A broker that answered the registry but reached no cell was never replaced](bug-broker-that-reaches-no-cell.md)
- [A step of a browser's clock cost over a second of audio](bug-browser-clock-step.md)
- [A proxy's 429 ended browser listeners for good](bug-browser-ends-on-proxy-429.md)
- [A browser that lost UDP after connecting never turned to WebSocket](bug-browser-no-fallback.md)
- [A browser speaker stayed on a node that reached no broker](bug-browser-speaker-never-moves.md)
- [A browser speaker was handed a pass that was already old](bug-browser-speakers-old-pass.md)
- [A browser on WebSocket stayed, silent, in a cell without a feed](bug-browser-stays-in-unfed-cell.md)
- [Browser tests could fail when a server was busy for a moment](bug-browser-tests-and-busy-servers.md)
- [A listener is listed for some seconds in a cell that it gave up joining (open)](bug-called-off-move-is-listed.md)
- [A group whose disk had been full never elected a leader again](bug-candidate-on-a-full-disk.md)
- [A browser caster that loses UDP leaves its room silent for about 10 s](bug-caster-without-udp-waits.md)
- [Removing a cell while a bridge elsewhere was down froze every floor](bug-cell-removal-freezes-the-floor.md)
- [A group has no leader if only a leaving member has the change of members](bug-change-only-at-a-leaver.md)
- [Clients went on trusting a revoked node](bug-clients-trust-a-revoked-node.md)
- [A wrong clock put two joins in the wrong order](bug-clocks-order-joins-wrongly.md)
- [Reading a cluster of 10,000 nodes held a member for seconds](bug-cluster-read-stalls-registry.md)
- [One server out of its directory's reach blanked its whole cell in the console](bug-console-blind-to-a-cell.md)
- [The console's dialogs could act on, or speak of, another room](bug-console-ends-the-wrong-room.md)
- [Five wrong or missing statements in the console](bug-console-says-what-is-not-so.md)
- [Requests that are costly to parse held up audio, and kept newcomers out](bug-costly-requests-stall-audio.md)
- [A power cut during `records set-members` left the group without a leader for good](bug-cut-in-a-change-of-members.md)
- [A log whose end was corrupt or missing passed for whole](bug-cut-log-passes-for-whole.md)
- [The listeners of a host that was cut from its cell were missing, and no cell was named silent](bug-cut-off-host-taken-for-dead.md)
- [Listeners of a server that was cut from its directory lost their assignments](bug-cut-off-server-loses-assignments.md)
- [In a lone cell with a dead bridge, a restore stops every floor (open)](bug-dead-bridge-after-a-moved-slot.md)
- [A cell whose servers and bridges had all died kept its listeners and its speaker](bug-dead-server-stays-on-air.md)
- [The demo ended void on two cores](bug-demo-void-on-two-cores.md)
- [A directory's replaced leader went on answering lists](bug-deposed-directory-answers.md)
- [The diagnosis gave causes that it could not know](bug-diagnosis-guesses.md)
- [Players that cannot move used up a drain's asks](bug-drain-asks-the-same-players.md)
- [DTMF was taken for Opus, and padding hid Opus](bug-dtmf-heard-as-audio.md)
- [Tests that were eased after a failure](bug-eased-tests.md)
- [A broker whose lane was edited looked well and carried nothing](bug-edited-lane-carries-nothing.md)
- [After `records restore --empty`, a cluster whose nodes started together never started](bug-empty-restore-never-starts.md)
- [After `records restore --empty`, room ids and grants were issued again](bug-empty-restore-reuses-ids.md)
- [After the brokers restarted in a break, an encoder that registered again was not heard](bug-encoder-counts-below-the-marks.md)
- [A node that was behind took a name for the ended room](bug-ended-room-by-name.md)
- [The end of a room succeeded while its holder stayed on air](bug-ended-room-plays-on.md)
- [A wait for audio that never ended was in no histogram](bug-endless-gap-uncounted.md)
- [A TLS key exported by `openssl pkcs12` stopped its node](bug-exported-key-stops-node.md)
- [A step of `keys rotate-cluster` that failed was recorded](bug-failed-key-step-is-recorded.md)
- [A lane with a true delay of 220 ms carries nothing (open)](bug-far-lane-carries-nothing.md)
- [A few listeners' reports thinned everybody's audio](bug-few-listeners-thin-everybody.md)
- [A standby left out frames that were still in time](bug-first-burst-not-made-up.md)
- [After a flood, the simulated registry took a cell's directory for replaced](bug-flood-replaces-a-directory.md)
- [A forced drain of 0.2.0 got 422 when it was retried after the upgrade](bug-forced-drain-after-upgrade.md)
- [A place in another cluster's events was not told `missed`](bug-foreign-place-not-missed.md)
- [A retry applied twice once its key was forgotten](bug-forgotten-key-applies-twice.md)
- [A frame of no duration threw on every voice server](bug-frame-of-no-duration.md)
- [A removed listener plays one new frame as a cut ends](bug-frame-overtakes-a-removal.md)
- [A follower's full disk ran the leader out of memory](bug-full-disk-kills-leader.md)
- [The node's DTLS goodbye hung ffmpeg](bug-goodbye-hangs-ffmpeg.md)
- [One old disk forked a group that had been grown from one member](bug-grown-group-forks.md)
- [A hand-off among thousands of speakers stalled both brokers](bug-hand-off-told-to-every-speaker.md)
- [Listeners of a reopened room were seated in the ended one as a cut healed](bug-healing-cut-seats-in-ended-room.md)
- [New brokers numbered the holder below the listeners' marks](bug-holder-numbered-too-low.md)
- [A 413 had no body, and a whole URL as a target got 404](bug-http-refusals.md)
- [Doors kept sending newcomers to a directory whose disk hung](bug-hung-directory-takes-joins.md)
- [A member whose disk hung passed for ready](bug-hung-disk-passes-for-ready.md)
- [A leader whose disk hung in a snapshot never handed over](bug-hung-disk-stops-group.md)
- [`init` put both of a cell's lanes on one host](bug-init-puts-both-lanes-on-one-host.md)
- [`keys issue` did not finish what an interrupted one had begun](bug-interrupted-keys-issue.md)
- [Ctrl-C during `up` left a node that `down` could not stop](bug-interrupted-up-orphans-a-node.md)
- [`keys issue` without `cluster.history` brought a retired cluster key back](bug-issue-without-the-history.md)
- [The drill's judge reported an assignment lost that the directory had](bug-judge-takes-unlisted-for-lost.md)
- [After a quick change of the cluster key, listeners who lost their server never came back](bug-key-change-strands-listeners.md)
- [Key files were renamed with no sync of their folder](bug-key-files-not-synced.md)
- [`keys issue` on a host overwrote its nodes' identities](bug-keys-issue-on-a-host.md)
- [`remove-node` took the last member of a cell's directory](bug-last-directory-member-removed.md)
- [`remove-node` took the only bridge of a cell that had a broker](bug-last-fed-bridge-removed.md)
- [A broker that came during a pending grant did not carry the holder](bug-late-broker-carries-no-holder.md)
- [A process that has stood still plays some frames late (narrowed)](bug-late-frames-after-a-pause.md)
- [A late hello ended a listener's standby without a word](bug-late-hello-ends-the-standby.md)
- [A restored member that came back late overwrote all that was acknowledged since](bug-late-restore-overwrites.md)
- [A first frame took over a second in six cells](bug-late-server-delays-joins.md)
- [A speaker whose frames were all too late kept its backup off the air](bug-late-speaker-keeps-backup-out.md)
- [One late speaker made a far cell take its brokers for dead](bug-late-speaker-unfeeds-other-rooms.md)
- [Losing the leader and a broker in a hand-off silenced the room for 1.8 s](bug-leader-and-broker-lost-in-a-hand-off.md)
- [A new leader led for ever, and took no write](bug-leader-never-ready.md)
- [Lists and counts lacked listeners who were moving between cells](bug-list-lacks-movers.md)
- [`listen --out -` behind a slow reader dropped its last 20 s](bug-listen-drops-its-tail.md)
- [`listen --out -` left its player behind after a stall](bug-listen-leaves-its-player-behind.md)
- [A caster whom everybody heard was reported lost](bug-live-speaker-reported-lost.md)
- [A group's only member waited for a retired one, and nothing said so](bug-lone-member-waits-unseen.md)
- [A restore of a group of one onto more members was withdrawn](bug-lone-member-withdraws-restore.md)
- [In a cluster of one cell the vote never moved to the lane's other bridge](bug-lone-vote-never-moves.md)
- [A phone on a train once heard nothing for 8 s (open)](bug-long-silence-of-a-phone.md)
- [A speaker's long token did not fit in its hello](bug-long-speaker-token.md)
- [A lopsided link between regions had frames played late (narrowed)](bug-lopsided-link.md)
- [Two browser tests failed now and then with a loss of -1](bug-loss-figure-below-zero.md)
- [A lossy machine beside a paused server cost over 500 ms](bug-lossy-machine-and-paused-server.md)
- [Loss between brokers and the registry reported connected speakers lost](bug-lossy-roll-call.md)
- [A lost host kept its cell's directory from forgetting anybody](bug-lost-host-stops-sweeps.md)
- [With two or three cells, one lying cell can get a fenced speaker played in another (open)](bug-lying-cell-among-three.md)
- [Some of a mass ban got 200 and heard on](bug-mass-removal-heard-on.md)
- [Anybody could read a node's metrics](bug-metrics-open-to-all.md)
- [With two of three cells gone, each `remove-cell` said to remove the other first](bug-most-cells-gone.md)
- [A listener who changed servers through loss was off the list](bug-moving-listener-unlisted.md)
- [Replacing the authority broke TLS](bug-new-authority-breaks-tls.md)
- [A room that had got 201 was said not to exist](bug-new-room-said-not-to-exist.md)
- [Replacing a group's only member began a second, empty group](bug-newcomer-founds-second-group.md)
- [The eighth `keys rotate-token` wrote a key set that no node starts with](bug-ninth-token-key.md)
- [A WebSocket listener behind a proxy had no standby](bug-no-standby-behind-a-proxy.md)
- [OBS could not end its WHIP session](bug-obs-cannot-hang-up.md)
- [A removed cell's directory member came back with its disk, and led a second directory](bug-old-directory-member-forks.md)
- [A far phone that had not reached its standby lost over 500 ms](bug-old-hello-dates-a-standby.md)
- [An older `jwks.json` brought a retired token key back](bug-old-key-set-trusted-again.md)
- [A replaced speaker came back, took the air and ended its successor](bug-old-speaker-ends-the-new.md)
- [A speaker on WebSocket was told that it was on air while its uplink stalled](bug-on-air-while-uplink-stalls.md)
- [A browser speaker that had lost UDP was told that it was on air](bug-on-air-without-udp.md)
- [One wrong wall clock undid removals and cut drains short](bug-one-clock-dates-all.md)
- [`init` put a small cell's assignments on one disk](bug-one-disk-holds-a-directory.md)
- [One host with no token could block a node's joins](bug-one-host-blocks-joins.md)
- [In a cluster of one cell, losing one host froze the floor](bug-one-host-freezes-one-cell.md)
- [One room's admin could use up the cluster's removals and open calls](bug-one-room-uses-up-the-cluster.md)
- [Two encoders with one SSRC took the air from each other (open)](bug-one-ssrc-takes-turns.md)
- [An encoder was taken for the slower twin of another](bug-one-ssrc-two-encoders.md)
- [One ticket held a seat on every server, and a standby played to somebody who was not listed](bug-one-ticket-many-seats.md)
- [A bridge that sends to its broker, and gets nothing from it, counts as fed (open)](bug-one-way-cut-bridge-counts.md)
- [An overloaded broker dropped the largest room's audio with the small rooms'](bug-overloaded-broker-drops-the-final.md)
- [A listener whose `onFrame` kept the audio's pace lost its seat every 7 s](bug-paced-reader-loses-seat.md)
- [A speaker's token with base64 padding got no answer, and leaked a socket](bug-padded-token-leaks-sockets.md)
- [The room page said that no server could take a listener who was hearing](bug-page-denies-audio.md)
- [The room page gave up a grant that then came through](bug-page-gives-up-a-grant.md)
- [After an outage the room page went on air again unasked](bug-page-goes-live-after-outage.md)
- [The room page showed a speaker whose tab had crashed, and Listen waited for a prompt](bug-page-hides-lost-speaker.md)
- [The room page said "You are not on air" while the room heard the microphone](bug-page-hides-open-microphone.md)
- [The room page stayed on air when the floor left and came back unseen](bug-page-misses-a-lost-floor.md)
- [The room page could wait for ever with an open microphone](bug-page-waits-with-open-microphone.md)
- [The tools took a damaged or half-filled disk for a whole one](bug-partial-disks-pass-for-whole.md)
- [A pause of a listener's thread was taken for a sleep, and cost frames](bug-pause-taken-for-sleep.md)
- [A paused RTP twin put the backup on air, and played its old audio](bug-paused-twin-airs-the-backup.md)
- [Every listener pinged a server that had only paused](bug-pings-after-a-pause.md)
- [A slot's planned move leaves its rooms on one lane for over 500 ms (open)](bug-planned-move-leaves-one-lane.md)
- [A power cut that saved sectors out of order counted as damage](bug-power-cut-counts-as-damage.md)
- [The presence recipe dropped listeners who were still there](bug-presence-drops-listeners.md)
- [Presence lost events without saying `missed`](bug-presence-never-says-missed.md)
- [A few readers of one room's presence got other rooms' reads refused](bug-presence-takes-all-reads.md)
- [The registry's probe made a broker forget that it was behind](bug-probe-hides-newer-catalog.md)
- [A read could take over the promised 3 s](bug-read-over-three-seconds.md)
- [A cell that was removed, and added again on new nodes, never got a directory](bug-readded-cell-never-starts.md)
- [Many readers of a list made a healthy cell silent](bug-readers-silence-a-cell.md)
- [A listener who had been let back in ended with REMOVED](bug-readmitted-listener-removed.md)
- [A restarted broker was ready before it carried its lane](bug-ready-before-carrying.md)
- [The presence recipe could be read as waiting for a dead cell](bug-recipe-waits-for-a-dead-cell.md)
- [A recovery rolled a running majority back](bug-recover-beside-live-majority.md)
- [A recovery of five members with two survivors never ended](bug-recover-five-never-starts.md)
- [A registry with 100,000 rooms never came back from a recovery](bug-recovery-drowns-in-barriers.md)
- [A restore or a recovery erased every event](bug-recovery-erases-events.md)
- [On two hosts, the recovery's runbook took every room off the air for good](bug-recovery-keeps-dead-voters.md)
- [A refused write was applied when repeated under its key](bug-refusal-forgotten.md)
- [A join that was refused or given up ended the participant's working session](bug-refused-join-ends-a-session.md)
- [A refused join ended a phone that had been offline for over 70 s](bug-refused-join-ends-returning-phone.md)
- [A mistyped `aud` on the cluster's own key locked the commands out](bug-refused-key-set-locks-commands-out.md)
- [Voice servers waited for frames that both brokers had refused](bug-refused-start-of-a-turn.md)
- [The registry deposed both of a room's healthy brokers](bug-registry-deposes-both-lanes.md)
- [A removed listener heard again after its cell had been deaf](bug-removal-forgotten-while-deaf.md)
- [A refused `remove-cell` had removed half of the cell](bug-remove-cell-half-applied.md)
- [`remove-node` took the last broker that worked](bug-remove-node-silences-all.md)
- [Removed cells that the cluster file still listed stopped every floor after a restore or a recovery](bug-removed-cells-freeze-floors.md)
- [Cells that were removed after the backup stop every floor after a restore (open)](bug-removed-cells-in-the-backup.md)
- [A removal got 200 while a cell that could not be heard played on](bug-removed-listener-hears-on.md)
- [A removed node is trusted until it is revoked](bug-removed-node-still-trusted.md)
- [A removed WHEP player heard on from its standby](bug-removed-player-hears-its-standby.md)
- [A replaced WHEP player heard on after its participant's removal](bug-removed-player-lingers.md)
- [A restore that opened an ended room again let its removed participants in](bug-reopened-room-forgets-removals.md)
- [A repeated webhook post could hold more events, under a new id](bug-repeated-post-changes.md)
- [Repeats of one RTP registration ended another](bug-repeats-evict-the-backup.md)
- [A directory that had been replaced, and still ran, took joins and answered for its cell](bug-replaced-directory-returns.md)
- [A grown group's first member founded a second when its disk was replaced as it ran](bug-replaced-disk-founds-again.md)
- [An entry that replaced a synced one was acknowledged before its own sync](bug-replaced-entry-acknowledged-early.md)
- [After a called-off move, a listener ignored that it was replaced](bug-replaced-listener-fights-back.md)
- [A registry that had been restored on other hosts came back, and acknowledged writes](bug-replaced-registry-returns.md)
- [A broker or bridge that restarted with the registry down left its lane silent](bug-restart-without-the-registry.md)
- [A cell that came back counted the listeners that it had when it died](bug-restarted-cell-counts-ghosts.md)
- [A restore that was run as root left a member that could not start](bug-restore-as-root.md)
- [After a restore, the barrier took the word of a broker that had lost its slot](bug-restore-asks-the-wrong-broker.md)
- [A restore brought back a drain that had been called off, and the voice server exited](bug-restore-brings-back-a-drain.md)
- [A restore gave votes back to cells that had been removed, and silenced every room](bug-restore-brings-back-voters.md)
- [After a restore from before a cell was added, two speakers had the floor](bug-restore-forgets-newer-voters.md)
- [A restore let removed participants back in, and took any one cell's word for others](bug-restore-forgets-removals.md)
- [A restore in the operator's own folder reported success](bug-restore-in-the-operators-folder.md)
- [After a founding on a fast clock, a restore gave event ids out twice](bug-restore-reuses-event-ids.md)
- [After a restore, voice servers whose bridges were newer than the backup stayed deaf](bug-restore-strands-voice-servers.md)
- [Running nodes never found a registry that was restored on other hosts](bug-restored-registry-not-found.md)
- [`keys retire-tokens` dropped the backend's own key](bug-retire-tokens-drops-backends-key.md)
- [Revocations that ran at the same time overwrote each other](bug-revocations-lost.md)
- [A role's thread ended while its process lived](bug-role-dies-and-process-lives.md)
- [After a restore, a room that was made again under its name had two speakers](bug-room-made-again-after-a-restore.md)
- [Drains went unanswered or were refused for empty rooms, and the overview missed small rooms](bug-rooms-counted-one-by-one.md)
- [A roster lacked a phone that came back after its owner had used another device](bug-roster-lacks-returning-phone.md)
- [The cluster's own token key lost its audience](bug-rotate-token-drops-audience.md)
- [A backup RTP encoder displaced a healthy one](bug-rtp-backup-displaces-the-caster.md)
- [An RTP registration did not outlive its node](bug-rtp-registration-lost-in-a-restart.md)
- [A repeated RTP registration left its first `Location` dead](bug-rtp-repeat-kills-location.md)
- [A restored RTP registration ended the one that had replaced it](bug-rtp-restore-overtakes-a-request.md)
- [A rush was refused while seats were free (partly open)](bug-rush-refused-with-seats-free.md)
- [Closing two clients from each other's events hung the app](bug-sdk-close-deadlock.md)
- [With its URL's doors down, a short dropout stranded an SDK client](bug-sdk-stuck-on-dead-door.md)
- [A second grant beside a broker's fault silenced the room](bug-second-grant-leaves-silence.md)
- [Voice servers and bridges did not hand a removal back after a restore](bug-servers-hand-no-removal-back.md)
- [`set-members` reported success for a new address, and changed nothing](bug-set-members-ignores-address.md)
- [A full network behind a short queue gives gaps over 500 ms (open)](bug-shallow-queue.md)
- [A server went on shedding for 12 s after a queue had gone](bug-sheds-after-the-queue-has-gone.md)
- [A server that was short of CPU sometimes shed more than it had to](bug-sheds-too-much.md)
- [One room's short frames thinned every room](bug-short-frames-thin-everybody.md)
- [Hand-offs beside faults can still leave over 500 ms of silence (open)](bug-silence-in-random-hand-offs.md)
- [A silent cell was taken to be empty](bug-silent-cell-taken-for-empty.md)
- [A holder who sent nothing was reported on air](bug-silent-holder-on-air.md)
- [`set-members` with a silent newcomer stopped a healthy group](bug-silent-newcomer-stops-group.md)
- [A planned move took away a cell's or a room's only lane](bug-slot-move-takes-the-only-lane.md)
- [A slow `onFrame` was reported as a lost feed](bug-slow-event-looks-like-a-lost-feed.md)
- [A listener on a link that was too slow was not told why it heard nothing](bug-slow-link-gives-no-cause.md)
- [Writes take up to 6.9 s to return after a power cut under 700 busy rooms](bug-slow-return-after-a-power-cut.md)
- [A registry of one could never remove a member that it had replaced](bug-small-registry-keeps-old-member.md)
- [`speak --live` sent a backlog as fresh](bug-speak-live-falls-behind.md)
- [A speaker knew only the doors of its URL](bug-speaker-learns-no-doors.md)
- [A speaker stayed with deposed brokers](bug-speaker-stays-with-deposed-brokers.md)
- [A server that was cut from its directory was judged by its last heartbeat](bug-stale-heartbeat-believed.md)
- [`keys issue` kept a TLS certificate for a node's old address](bug-stale-tls-certificate.md)
- [A stalled WebSocket was not told its end, or its receipt](bug-stalled-socket-loses-its-end.md)
- [In a cell that was being left, listeners redialled a standby without a pause](bug-standby-redial-storm.md)
- [`records status` succeeded with a member cut off](bug-status-passes-cut-off-member.md)
- [A stock WHEP player outlived one lost server and no second](bug-stock-player-outlives-one-loss.md)
- [A stock WHEP player went silent after its standby had adopted it](bug-stock-player-shut-out.md)
- [A member of a Raft group could never finish closing](bug-stop-hangs.md)
- [An ordinary stop logged a bug](bug-stop-logs-a-bug.md)
- [`stop-waiting` on a disk that was put back from an image loses writes (open)](bug-stop-waiting-on-an-image.md)
- [A lease woke from a suspend as young as it had fallen asleep](bug-suspend-stops-the-clock.md)
- [Twelve takeovers in one silence can leave a stock player deaf](bug-takeovers-in-a-silence.md)
- [Each takeover added the other source's sequence to the count](bug-takeovers-overflow.md)
- [A test could wait for ever, and the build with it](bug-test-waits-for-ever.md)
- [A token's distant dates overflowed](bug-token-dates-overflow.md)
- [A token for another service was accepted](bug-token-for-another-service.md)
- [A WHEP redirect showed the token in its URL](bug-token-in-a-redirect.md)
- [A tunnelled speaker kept both lanes on one door](bug-tunnels-share-a-door.md)
- [One lost host took both lanes of a tunnelled speaker](bug-tunnels-share-a-host.md)
- [A restarted twin followed the backup](bug-twin-follows-the-backup.md)
- [An RTP twin that lost a packet before a pause played the next one again](bug-twin-repeats-a-frame.md)
- [An RTP twin that restarted while its encoder paused played packets twice](bug-twin-restarted-in-a-pause.md)
- [One participant heard in two cells, and was counted twice](bug-two-devices-in-two-cells.md)
- [Two members of three wait for the third](bug-two-of-three-wait.md)
- [Two tests of joins passed by their seeds' luck](bug-two-tests-of-luck.md)
- [While a cell's directory was down, its last fed bridge could be removed](bug-unfed-bridge-counts.md)
- [While a cell's directory was down, the only broker that fed it could be removed](bug-unfed-lane-passes-for-a-broker.md)
- [A neighbour without a feed kept browsers out of a healthy server](bug-unfed-neighbour-locks-browsers-out.md)
- [Unfinished requests with no token filled a node's memory](bug-unfinished-requests-fill-memory.md)
- [The unit allowed fewer descriptors than the node allows connections](bug-unit-has-too-few-descriptors.md)
- [The SDK said that a room had ended when it was merely unknown](bug-unknown-room-said-to-have-ended.md)
- [A follower left its group for 2 s over a snapshot that it did not need](bug-unneeded-snapshot.md)
- [Two `up` at once left nodes that `down` could not find](bug-up-twice-orphans-nodes.md)
- [RTP twins that had waited for the floor played packets twice](bug-waiting-twins-count-apart.md)
- [One odd answer stopped a webhook for good](bug-webhook-stops-for-good.md)
- [A webhook is posted only to the first address of its name](bug-webhook-tries-one-address.md)
- [A WebRTC listener was left without a standby, sometimes unawares](bug-webrtc-without-standby.md)
- [After a takeover, a WHEP session could not be deleted](bug-whep-delete-after-takeover.md)
- [A repeated DTLS flight stopped ffmpeg's audio](bug-whip-repeat-stops-ffmpeg.md)
- [A WHIP encoder that kept restarting evicted a waiting RTP registration](bug-whip-restarts-evict-rtp.md)
- [A registry that had lost every disk began a new catalog beside running nodes](bug-wiped-registry-seeds-afresh.md)
- [A node that had refused to start still wrote to its folder](bug-write-after-refused-start.md)
- [Restoring the wrong backup, and then the right one, let removed participants back in](bug-wrong-backup-drops-removals.md)
