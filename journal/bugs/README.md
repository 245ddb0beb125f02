# Bugs

Each note says how a bug showed, its cause, the fix, what the fix costs, and the test. [The known issues](../../README.md#known-issues) are those that are open today.

## The API and webhooks

- [`ApiClient` dropped a base URL's path, and called a write refused that another member held](api/api-client-path-and-token.md)
- [Reading a cluster of 10,000 nodes held a member for seconds](api/cluster-read-stalls-registry.md)
- [Requests that are costly to parse held up audio, and kept newcomers out](api/costly-requests-stall-audio.md)
- [The diagnosis gave causes that it could not know](api/diagnosis-guesses.md)
- [A retry applied twice once its key was forgotten](api/forgotten-key-applies-twice.md)
- [A 413 had no body, and a whole URL as a target got 404](api/http-refusals.md)
- [A read could take over the promised 3 s](api/read-over-three-seconds.md)
- [Many readers of a list made a healthy cell silent](api/readers-silence-a-cell.md)
- [A refused write was applied when repeated under its key](api/refusal-forgotten.md)
- [A repeated webhook post could hold more events, under a new id](api/repeated-post-changes.md)
- [Drains went unanswered or were refused for empty rooms, and the overview missed small rooms](api/rooms-counted-one-by-one.md)
- [Unfinished requests with no token filled a node's memory](api/unfinished-requests-fill-memory.md)
- [One odd answer stopped a webhook for good](api/webhook-stops-for-good.md)
- [A webhook is posted only to the first address of its name](api/webhook-tries-one-address.md)
- [A write that arrived late unmuted a voice, or started a recording again](api/late-write-unmutes.md)
- [One slow or lying cell had every read of lists and presence refused](api/one-cell-holds-up-all-pages.md)
- [One room's flood used up the keys, or the reads of quality, of all](api/one-room-spends-a-shared-rate.md)
- [Listeners who changed cells counted twice in a room's peak](api/peak-doubles-in-a-move.md)
- [`empty_timeout_s` ended a room just after a grant, or up to 3 s late](api/timeout-too-soon-or-late.md)
- [A removal's answer said that a cued speaker had the floor already](api/removal-says-a-cue-is-over.md)
- [Removing a cued voice changed the stage with no `stage_changed`](api/cued-voice-leaves-unannounced.md)
- [A cell with no nodes kept every room from timing out](api/empty-cell-stops-timeouts.md)
- [The leader remembered ended rooms for as long as their timeouts](api/ended-rooms-stay-due.md)
- [A late call put voices on air after a revocation that had found the floor free](api/late-call-follows-an-idle-revocation.md)
- [A room timed out while a voice was connected by its monitor](api/monitored-room-times-out.md)
- [A room's totals lost its peak, and still said `complete`](api/peak-lost-before-a-move.md)
- [A removal during a cue got another answer when it was repeated](api/repeated-removal-answers-differently.md)
- [A member's first call could take 6.5 s](api/slow-first-call.md)
- [The manual hid that calling off a cue silences a bound source](api/called-off-cue-and-a-bound-source.md)
- [A message sent just before its room ended was lost, and not reported](api/last-message-lost-at-the-end.md)

## Browsers and WebRTC

- [A listener whose UDP was blocked took 5 s to turn to WebSocket](browsers/blocked-udp-noticed-late.md)
- [A step of a browser's clock cost over a second of audio](browsers/browser-clock-step.md)
- [A proxy's 429 ended browser listeners for good](browsers/browser-ends-on-proxy-429.md)
- [A browser that lost UDP after connecting never turned to WebSocket](browsers/browser-no-fallback.md)
- [A browser speaker stayed on a node that reached no broker](browsers/browser-speaker-never-moves.md)
- [A browser speaker was handed a pass that was already old](browsers/browser-speakers-old-pass.md)
- [A browser caster was told of a standby that had sent no audio yet](browsers/ready-before-any-audio.md)
- [A browser whose only URL had left never got a new seat](browsers/only-url-has-left.md)
- [A browser on WebSocket stayed, silent, in a cell without a feed](browsers/browser-stays-in-unfed-cell.md)
- [A browser caster without UDP stayed with a lost cell](browsers/caster-without-udp-stays-in-a-lost-cell.md)
- [A browser caster that loses UDP leaves its room silent for about 10 s](browsers/caster-without-udp-waits.md)
- [A voice node could die as its edge was set up](browsers/edge-set-up-on-the-wrong-thread.md)
- [A WebSocket listener behind a proxy had no standby](browsers/no-standby-behind-a-proxy.md)
- [A browser speaker that had lost UDP was told that it was on air](browsers/on-air-without-udp.md)
- [A listener whose `onFrame` kept the audio's pace lost its seat every 7 s](browsers/paced-reader-loses-seat.md)
- [A removed WHEP player heard on from its standby](browsers/removed-player-hears-its-standby.md)
- [A replaced WHEP player heard on after its participant's removal](browsers/removed-player-lingers.md)
- [A WebRTC listener is silent for 400 ms as it leaves its standby](browsers/silent-changeover-after-a-hand-off.md)
- [A server with a stalled shard took its WHEP players back](browsers/stalled-shard-takes-players-back.md)
- [A stalled WebSocket was not told its end, or its receipt](browsers/stalled-socket-loses-its-end.md)
- [A WHEP standby started a clock of its own](browsers/standby-starts-its-own-clock.md)
- [A run of hand-offs held up the audio of other rooms](browsers/statuses-hold-up-audio.md)
- [A stock WHEP player outlived one lost server and no second](browsers/stock-player-outlives-one-loss.md)
- [A stock WHEP player went silent after its standby had adopted it](browsers/stock-player-shut-out.md)
- [Twelve takeovers in one silence can leave a stock player deaf](browsers/takeovers-in-a-silence.md)
- [A browser that heard two servers played a twin's packets twice](browsers/twins-repeat-across-servers.md)
- [Two drains silenced a stock WHEP player long before their deadlines](browsers/two-drains-silence-a-player.md)
- [A WHEP player's two servers gave one frame two timestamps](browsers/two-stamps-for-one-frame.md)
- [A neighbour without a feed kept browsers out of a healthy server](browsers/unfed-neighbour-locks-browsers-out.md)
- [A WebRTC listener was left without a standby, sometimes unawares](browsers/webrtc-without-standby.md)
- [After a takeover, a WHEP session could not be deleted](browsers/whep-delete-after-takeover.md)
- [A drain cost a WebSocket listener frames](browsers/frames-lost-in-a-move.md)
- [A speaker was heard under another grant than the one it was bound to](browsers/binding-never-reached-the-nodes.md)
- [A WebRTC browser that got no audio took seconds to notice a new network](browsers/new-network-in-a-pause.md)
- [A browser that was moving took its seat back from a newer device](browsers/older-device-unseats-newer.md)
- [A sold-out cell refused a browser its own seat](browsers/refused-its-own-seat.md)
- [Browsers were given servers that they could not reach](browsers/servers-without-a-url.md)
- [Browsers dialled dead servers, or gave up beside live ones](browsers/three-rules-for-the-next-server.md)
- [One unanswered token request left a browser connecting for good](browsers/token-request-never-answered.md)
- [A voice's browser was told that nobody on the stage was talking](browsers/voices-see-nobody-talking.md)
- [A browser with a mark that only a lost broker gave out stayed silent](browsers/browser-keeps-a-stuck-mark.md)
- [A WHEP player got up to 400 ms of frames from both of its servers](browsers/frames-sent-by-both-servers.md)
- [A silent server cost a browser's monitor over 2 s](browsers/monitor-has-no-standby.md)
- [Speakers and monitors were never asked to leave a draining server](browsers/speakers-never-asked-to-move.md)
- [A browser that waited for a seat asked for a token at every attempt](browsers/waiting-browser-asks-for-tokens.md)
- [A browser that heard nothing waited 5 s for a server that never answered](browsers/dialled-a-server-that-never-answers.md)
- [A drain that was not forced cut off stock WHEP players](browsers/drain-of-a-players-last-server.md)
- [In a real drain most WebRTC listeners skipped or repeated audio](browsers/drain-skips-the-changeover.md)
- [Each change of room dialled a dead server first](browsers/change-of-room-dials-a-lost-server.md)
- [A standby that took a stock player back did not shut its server out](browsers/owner-not-shut-out-after-a-hand-back.md)
- [Repeats and late frames on WebRTC in a full cell](browsers/repeats-and-late-frames-in-a-full-cell.md)
- [A browser dropped a timed message when the room ended just after it](browsers/last-timed-message-dropped.md)

## The floor and fencing

- [A bad cell kept moving the registry's lead](floor/bad-cell-moves-the-leader.md)
- [A rush of speakers stopped a broker from admitting any more](floor/broker-stops-admitting-speakers.md)
- [A broker that answered the registry but reached no cell was never replaced](floor/broker-that-reaches-no-cell.md)
- [Removing a cell while a bridge elsewhere was down froze every floor](floor/cell-removal-freezes-the-floor.md)
- [A node that was behind took a name for the ended room](floor/ended-room-by-name.md)
- [The end of a room succeeded while its holder stayed on air](floor/ended-room-plays-on.md)
- [A grant that only the registry knew of was acknowledged](floor/grant-known-only-to-the-registry.md)
- [A hand-off among thousands of speakers stalled both brokers](floor/hand-off-told-to-every-speaker.md)
- [A broker that came during a pending grant did not carry the holder](floor/late-broker-carries-no-holder.md)
- [Losing the leader and a broker in a hand-off silenced the room for 1.8 s](floor/leader-and-broker-lost-in-a-hand-off.md)
- [A speaker had no name while the next grant was pending](floor/leaver-has-no-name.md)
- [In a cluster of one cell the vote never moved to the lane's other bridge](floor/lone-vote-never-moves.md)
- [With two or three cells, one lying cell can get a fenced speaker played in another (open)](floor/lying-cell-among-three.md)
- [In a cluster of one cell, losing one host froze the floor](floor/one-host-freezes-one-cell.md)
- [A slot's planned move leaves its rooms on one lane for over 500 ms](floor/planned-move-leaves-one-lane.md)
- [The registry deposed both of a room's healthy brokers](floor/registry-deposes-both-lanes.md)
- [A broker or bridge that restarted with the registry down left its lane silent](floor/restart-without-the-registry.md)
- [A second grant beside a broker's fault silenced the room](floor/second-grant-leaves-silence.md)
- [Hand-offs beside faults can still leave over 500 ms of silence (open)](floor/silence-in-random-hand-offs.md)
- [A planned move took away a cell's or a room's only lane](floor/slot-move-takes-the-only-lane.md)
- [A lease woke from a suspend as young as it had fallen asleep](floor/suspend-stops-the-clock.md)
- [While a cell's directory was down, the only broker that fed it could be removed](floor/unfed-lane-passes-for-a-broker.md)
- [A speaker who had just come was carried into the next room of that name](floor/new-speaker-follows-the-name.md)
- [Removals and reads took no heed of a cue](floor/removals-and-reads-under-a-cue.md)
- [A fenced speaker is heard after the successor, when a region's clocks are ahead](floor/fence-rests-on-wall-clocks.md)
- [Planned moves overlooked stages](floor/moves-overlook-stages.md)
- [Rooms got brokers that were far from their listeners (open)](floor/placement-ignores-distance.md)
- [A holder who was quiet at the promises stayed silenced](floor/quiet-holder-gets-no-holdover.md)
- [One lost host silenced a hand-off for 520 ms](floor/lost-host-with-a-bridge-in-a-hand-off.md)
- [A broker that is lost in a hand-off with every member, or most of its voters, silences the room (open)](floor/broker-lost-with-its-witnesses.md)
- [Rooms stay silent if every broker restarts while the registry is down (open)](floor/every-broker-restarts.md)
- [A voter that restarted while half of its directory was down confirmed no hand-off](floor/restarted-voter-confirms-nothing.md)
- [A bridge called its lane alive after its subscription had run out](floor/bridge-vouches-for-a-lapsed-feed.md)

## Joins, lists and presence

- [Newcomers took the seats that were kept for the displaced](joins/displaced-ask-too-rarely.md)
- [A listener is listed for some seconds in a cell that it gave up joining](joins/called-off-move-is-listed.md)
- [A wrong clock put two joins in the wrong order](joins/clocks-order-joins-wrongly.md)
- [The listeners of a host that was cut from its cell were missing, and no cell was named silent](joins/cut-off-host-taken-for-dead.md)
- [Listeners of a server that was cut from its directory lost their assignments](joins/cut-off-server-loses-assignments.md)
- [A directory's replaced leader went on answering lists](joins/deposed-directory-answers.md)
- [The doors let a flood of joins back in](joins/doors-let-a-flood-back.md)
- [After a flood, the simulated registry took a cell's directory for replaced](joins/flood-replaces-a-directory.md)
- [A place in another cluster's events was not told `missed`](joins/foreign-place-not-missed.md)
- [A removed listener plays one new frame as a cut ends](joins/frame-overtakes-a-removal.md)
- [Listeners of a reopened room were seated in the ended one as a cut healed](joins/healing-cut-seats-in-ended-room.md)
- [Doors kept sending newcomers to a directory whose disk hung](joins/hung-directory-takes-joins.md)
- [A first frame took over a second in six cells](joins/late-server-delays-joins.md)
- [Lists and counts lacked listeners who were moving between cells](joins/list-lacks-movers.md)
- [A look-up gave an abandoned join, and a list hid an app with a shared receipt](joins/look-ups-and-shared-receipts.md)
- [A lost host kept its cell's directory from forgetting anybody](joins/lost-host-stops-sweeps.md)
- [Some of a mass ban got 200 and heard on](joins/mass-removal-heard-on.md)
- [A listener who changed servers through loss was off the list](joins/moving-listener-unlisted.md)
- [A room that had got 201 was said not to exist](joins/new-room-said-not-to-exist.md)
- [`init` put a small cell's assignments on one disk](joins/one-disk-holds-a-directory.md)
- [One host with no token could block a node's joins](joins/one-host-blocks-joins.md)
- [One ticket held a seat on every server, and a standby played to somebody who was not listed](joins/one-ticket-many-seats.md)
- [The presence recipe dropped listeners who were still there](joins/presence-drops-listeners.md)
- [Presence lost events without saying `missed`](joins/presence-never-says-missed.md)
- [A few readers of one room's presence got other rooms' reads refused](joins/presence-takes-all-reads.md)
- [A listener who had been let back in ended with REMOVED](joins/readmitted-listener-removed.md)
- [The presence recipe could be read as waiting for a dead cell](joins/recipe-waits-for-a-dead-cell.md)
- [A join that was refused or given up ended the participant's working session](joins/refused-join-ends-a-session.md)
- [A refused join ended a phone that had been offline for over 70 s](joins/refused-join-ends-returning-phone.md)
- [A removed listener heard again after its cell had been deaf](joins/removal-forgotten-while-deaf.md)
- [A removal got 200 while a cell that could not be heard played on](joins/removed-listener-hears-on.md)
- [After a called-off move, a listener ignored that it was replaced](joins/replaced-listener-fights-back.md)
- [A cell that came back counted the listeners that it had when it died](joins/restarted-cell-counts-ghosts.md)
- [A roster lacked a phone that came back after its owner had used another device](joins/roster-lacks-returning-phone.md)
- [A rush was refused while seats were free (partly open)](joins/rush-refused-with-seats-free.md)
- [With its URL's doors down, a short dropout stranded an SDK client](joins/sdk-stuck-on-dead-door.md)
- [Voice servers and bridges did not hand a removal back after a restore](joins/servers-hand-no-removal-back.md)
- [One participant heard in two cells, and was counted twice](joins/two-devices-in-two-cells.md)
- [The SDK said that a room had ended when it was merely unknown](joins/unknown-room-said-to-have-ended.md)
- [A server stayed full for a crowd that had left](joins/a-crowd-that-has-left.md)
- [Listeners who came back from a dropout took a room past its cap](joins/cap-exceeded-after-a-dropout.md)
- [A new leader let listeners with receipts into a full room](joins/cap-exceeded-under-a-new-leader.md)
- [A directory that was cut off from the registry ignored the cap of a newer room](joins/cap-of-an-unknown-room.md)
- [A room of one cell stayed full while the registry was away](joins/emptied-room-stays-full.md)
- [A cut inside a cell doubled a capped room, and its healing put listeners out](joins/healed-cut-puts-listeners-out.md)
- [After a change of network, clients waited for a token on the old one](joins/new-network-waits-for-old-token-request.md)
- [A server that restarted in a sold-out cell gave away the seats that it owed](joins/returning-server-overbooks.md)
- [A rush took the seats of listeners whose pings were lost](joins/rush-takes-overdue-seats.md)
- [A player that waited for a seat renewed its token only once](joins/waiting-player-renews-only-once.md)
- [A room of several cells exceeded its `max_listeners`](joins/cap-exceeded-across-cells.md)
- [One host with many good tokens gets other newcomers refused (open)](joins/many-tokens-fill-the-seats.md)
- [Devices that shared one ticket all heard](joins/shared-ticket.md)
- [Clients trusted a joined server that had been removed](joins/removed-server-stays-trusted.md)
- [A directory's new leader put seated listeners out of capped rooms](joins/new-leader-puts-listeners-out.md)
- [Listeners who came back by ticket overbooked a sold-out cell](joins/ticket-overbooks-a-cell.md)
- [Listeners who waited with old receipts took the seats of those who had to move](joins/waiters-pass-for-movers.md)
- [A cell that invents a device's move hides its true seat from lists (open)](joins/a-cell-invents-a-move.md)
- [A cell with wrong clocks ranked an older device above a newer one](joins/a-wrong-clock-outranks-a-newer-device.md)
- [Three more ways past `max_listeners`](joins/cap-exceeded-after-faults.md)
- [The listeners of a host that was cut off with its bridge were not listed](joins/cut-off-host-unlisted.md)
- [A cell with no directory kept its share of a room that had left it](joins/emptied-cell-keeps-its-share.md)
- [One deaf server closed every capped room of its cell](joins/one-server-closes-capped-rooms.md)
- [A directory's new leader had no share of a capped room](joins/share-lost-in-an-election.md)
- [A server that restarted quickly lost its listeners' seats to newcomers](joins/quick-restart-gives-seats-away.md)
- [A listener who had just moved to a server that restarted lost its seat](joins/second-move-frees-the-seat.md)
- [A room stayed over its cap if the registry elected as a dead cell returned](joins/cap-exceeded-after-an-election.md)
- [A full room that moved to one other cell got twice its cap](joins/cap-exceeded-in-a-move.md)
- [A cell that was taken for dead can fill its old share](joins/idle-cell-keeps-its-share.md)
- [Newcomers wait at a cut-off cell while another has free seats](joins/waiting-at-a-cut-off-cell.md)
- [A server that is cut from its directory lets old tickets past a cap](joins/cut-off-server-takes-old-tickets.md)
- [A listener whose seat was given away hears a moment of a full room](joins/returning-ticket-hears-a-moment.md)
- [A server that was split off with its listeners doubled a capped room](joins/split-server-doubles-a-cap.md)
- [A cell that came back got none of a capped room's seats](joins/returning-cell-gets-no-quota.md)
- [A browser misses the seat that is kept for it (open)](joins/browser-misses-its-reserved-seat.md)
- [A client whose answers all came a second late never got in](joins/no-answer-for-ten-seconds.md)
- [Seats that only looked free hid those that were](joins/deserted-seats-hide-free-ones.md)

## Keys and tokens

- [Clients went on trusting a revoked node](keys/clients-trust-a-revoked-node.md)
- [A TLS key exported by `openssl pkcs12` stopped its node](keys/exported-key-stops-node.md)
- [A step of `keys rotate-cluster` that failed was recorded](keys/failed-key-step-is-recorded.md)
- [`keys issue` did not finish what an interrupted one had begun](keys/interrupted-keys-issue.md)
- [`keys issue` without `cluster.history` brought a retired cluster key back](keys/issue-without-the-history.md)
- [After a quick change of the cluster key, listeners who lost their server never came back](keys/key-change-strands-listeners.md)
- [Key files were renamed with no sync of their folder](keys/key-files-not-synced.md)
- [`keys issue` on a host overwrote its nodes' identities](keys/keys-issue-on-a-host.md)
- [Anybody could read a node's metrics](keys/metrics-open-to-all.md)
- [Replacing the authority broke TLS](keys/new-authority-breaks-tls.md)
- [The eighth `keys rotate-token` wrote a key set that no node starts with](keys/ninth-token-key.md)
- [An older `jwks.json` brought a retired token key back](keys/old-key-set-trusted-again.md)
- [A mistyped `aud` on the cluster's own key locked the commands out](keys/refused-key-set-locks-commands-out.md)
- [A removed node is trusted until it is revoked](keys/removed-node-still-trusted.md)
- [`keys retire-tokens` dropped the backend's own key](keys/retire-tokens-drops-backends-key.md)
- [Revocations that ran at the same time overwrote each other](keys/revocations-lost.md)
- [The cluster's own token key lost its audience](keys/rotate-token-drops-audience.md)
- [`keys issue` kept a TLS certificate for a node's old address](keys/stale-tls-certificate.md)
- [A token's distant dates overflowed](keys/token-dates-overflow.md)
- [A token for another service was accepted](keys/token-for-another-service.md)
- [A WHEP redirect showed the token in its URL](keys/token-in-a-redirect.md)
- [An admin's token got a cell's keys](keys/admin-enrols-a-server.md)
- [A broken key set locked the commands out](keys/broken-key-set-locks-commands-out.md)
- [Backups, join tokens and data were readable by every user](keys/files-readable-by-everybody.md)
- [Clients trusted a stolen joined server until the cluster key was replaced](keys/joined-identity-not-revocable.md)
- [A joined server went back to old token keys](keys/joined-server-takes-old-files.md)
- [Joined servers never learned of a new certificate authority](keys/new-authority-strands-joined-servers.md)
- [A player that resumed after a change of the token key ended for good](keys/player-ends-after-a-key-is-retired.md)
- [A joined server's renewal could hang for good](keys/renewal-hangs.md)
- [A new cluster key cut off every joined server](keys/rotation-skips-joined-servers.md)
- [Touching a key set that was put back did not reach joined servers](keys/touch-reaches-no-joined-server.md)

## Listening and failover

- [In a lone cell with a dead bridge, a restore stops every floor](listening/dead-bridge-after-a-moved-slot.md)
- [A wait for audio that never ended was in no histogram](listening/endless-gap-uncounted.md)
- [A lane with a true delay of 220 ms carries nothing](listening/far-lane-carries-nothing.md)
- [A few listeners' reports thinned everybody's audio](listening/few-listeners-thin-everybody.md)
- [A server's panel was whoever had joined first](listening/panel-of-the-first-to-join.md)
- [A full network is thinned one report late](listening/full-network-thinned-a-report-late.md)
- [A standby left out frames that were still in time](listening/first-burst-not-made-up.md)
- [A process that has stood still plays some frames late (narrowed)](listening/late-frames-after-a-pause.md)
- [A client without UDP could be slow to return after a change of network](listening/slow-return-without-udp.md)
- [A listener was not told that its only standby was back](listening/returning-standby-not-named.md)
- [A late hello ended a listener's standby without a word](listening/late-hello-ends-the-standby.md)
- [A phone on a train once heard nothing for 8 s (open)](listening/long-silence-of-a-phone.md)
- [A lopsided link between regions had frames played late (narrowed)](listening/lopsided-link.md)
- [Two browser tests failed now and then with a loss of -1](listening/loss-figure-below-zero.md)
- [A lossy machine beside a paused server cost over 500 ms](listening/lossy-machine-and-paused-server.md)
- [Loss between brokers and the registry reported connected speakers lost](listening/lossy-roll-call.md)
- [A listener had no spare, though its cell had a third server](listening/no-spare-on-two-machines.md)
- [A far phone that had not reached its standby lost over 500 ms](listening/old-hello-dates-a-standby.md)
- [One wrong wall clock undid removals and cut drains short](listening/one-clock-dates-all.md)
- [An overloaded broker dropped the largest room's audio with the small rooms'](listening/overloaded-broker-drops-the-final.md)
- [A speaker's token with base64 padding got no answer, and leaked a socket](listening/padded-token-leaks-sockets.md)
- [A pause of a listener's thread was taken for a sleep, and cost frames](listening/pause-taken-for-sleep.md)
- [Servers that left together swamped those that stayed](listening/servers-leaving-together.md)
- [Every listener pinged a server that had only paused](listening/pings-after-a-pause.md)
- [Closing two clients from each other's events hung the app](listening/sdk-close-deadlock.md)
- [A full network behind a short queue gives gaps over 500 ms (open)](listening/shallow-queue.md)
- [A server went on shedding for 12 s after a queue had gone](listening/sheds-after-the-queue-has-gone.md)
- [A server that was short of CPU sometimes shed more than it had to](listening/sheds-too-much.md)
- [One room's short frames thinned every room](listening/short-frames-thin-everybody.md)
- [A slow `onFrame` was reported as a lost feed](listening/slow-event-looks-like-a-lost-feed.md)
- [A listener on a link that was too slow was not told why it heard nothing](listening/slow-link-gives-no-cause.md)
- [A hub that stood still passed for a silent speaker](listening/stalled-hub-passes-for-silence.md)
- [In a cell that was being left, listeners redialled a standby without a pause](listening/standby-redial-storm.md)
- [Wrong wall clocks, and the dating of frames](listening/wrong-wall-clocks.md)
- [A burst of loss outlasted a join](listening/join-outlasted-by-a-burst.md)
- [On Android, no tunnel opened to a gateway named by an IPv6 address](listening/android-tls-refuses-ipv6-addresses.md)
- [A C app that had used OpenSSL crashed as it exited](listening/c-crashes-at-exit.md)
- [The C library's queue of events could give a frame late](listening/c-event-queue-gives-late-frames.md)
- [The C library ended its app when its heap was full](listening/c-heap-ends-the-app.md)
- [A quiet speaker with DTX aborted its listeners' C apps](listening/c-player-aborts-on-dtx.md)
- [A refused `stagecast_join` left the room](listening/c-refused-join-leaves.md)
- [A change of Opus mode overwrote sound that was waiting](listening/change-of-mode-overwrites-sound.md)
- [A Java client found a new network's NAT64 ten seconds late](listening/nat64-found-ten-seconds-late.md)
- [A player skipped a frame that was only overtaken](listening/swapped-pair-at-a-player.md)
- [A newcomer on a congested host got no standby, and heard nothing](listening/no-standby-on-a-congested-host.md)
- [A listener that lost its own network first said `NO_FEED`](listening/offline-listener-blames-the-feed.md)
- [After its device had slept, a player played what it had waiting](listening/player-plays-on-after-sleep.md)
- [A listener that resumed while offline sometimes died](listening/resuming-offline-kills-the-listener.md)
- [`stats()` deadlocked with a player's `frameUse()`](listening/stats-deadlocks-with-frame-use.md)
- [A stage's voices missed the next speaker's first words](listening/voice-misses-first-words-after-stage.md)
- [A phone that got every frame too late was told that it was listening](listening/late-frames-pass-for-listening.md)
- [After its interface was made anew, a server sent by UDP and said AF_XDP](listening/xdp-lost-unnoticed.md)
- [A thread that returned to AF_XDP threw, and sent audio to the wrong neighbour](listening/xdp-return-uses-old-hops.md)
- [A voice server far from its bridges lost audio](listening/server-far-from-its-bridges.md)
- [A listener kept a lost standby, and hung up on its successor](listening/spare-pushes-out-the-successor.md)
- [A route that grew longer inside a cell was taken for overload](listening/longer-route-taken-for-overload.md)
- [A newcomer got a retained value that had been replaced or cleared](listening/old-value-from-a-silent-lane.md)
- [A player that resumed raised a hand that the backend had lowered](listening/resumed-player-raises-its-hand.md)
- [A dead server's listeners count twice for 4 s (open)](listening/dead-servers-listeners-count-twice.md)

## Operations

- [`BrokerSlotVacant` stayed quiet when all brokers died](operations/all-brokers-dead-no-alert.md)
- [A directory took assignments that its heap could not hold](operations/assignments-not-weighed.md)
- [A member of the registry that was cut off removed a live room's only server](operations/blind-member-removes-live-nodes.md)
- [A cell whose servers and bridges had all died kept its listeners and its speaker](operations/dead-server-stays-on-air.md)
- [Players that cannot move used up a drain's asks](operations/drain-asks-the-same-players.md)
- [A broker whose lane was edited looked well and carried nothing](operations/edited-lane-carries-nothing.md)
- [A forced drain of 0.2.0 got 422 when it was retried after the upgrade](operations/forced-drain-after-upgrade.md)
- [`init` put both of a cell's lanes on one host](operations/init-puts-both-lanes-on-one-host.md)
- [Ctrl-C during `up` left a node that `down` could not stop](operations/interrupted-up-orphans-a-node.md)
- [`remove-node` took the last member of a cell's directory](operations/last-directory-member-removed.md)
- [`remove-node` took the only bridge of a cell that had a broker](operations/last-fed-bridge-removed.md)
- [`listen --out -` behind a slow reader dropped its last 20 s](operations/listen-drops-its-tail.md)
- [`listen --out -` left its player behind after a stall](operations/listen-leaves-its-player-behind.md)
- [One room's admin could use up the cluster's removals and open calls](operations/one-room-uses-up-the-cluster.md)
- [A bridge that sends to its broker, and gets nothing from it, counts as fed](operations/one-way-cut-bridge-counts.md)
- [The registry's probe made a broker forget that it was behind](operations/probe-hides-newer-catalog.md)
- [A restarted broker was ready before it carried its lane](operations/ready-before-carrying.md)
- [A refused `remove-cell` had removed half of the cell](operations/remove-cell-half-applied.md)
- [`remove-node` took the last broker that worked](operations/remove-node-silences-all.md)
- [A role's thread ended while its process lived](operations/role-dies-and-process-lives.md)
- [A silent cell was taken to be empty](operations/silent-cell-taken-for-empty.md)
- [A server that was cut from its directory was judged by its last heartbeat](operations/stale-heartbeat-believed.md)
- [A member of a Raft group could never finish closing](operations/stop-hangs.md)
- [A failed transfer of leadership stopped all writes](operations/stuck-transfer.md)
- [A drain that arrived late undid an undrain](operations/late-drain.md)
- [An ordinary stop logged a bug](operations/stop-logs-a-bug.md)
- [While a cell's directory was down, its last fed bridge could be removed](operations/unfed-bridge-counts.md)
- [The unit allowed fewer descriptors than the node allows connections](operations/unit-has-too-few-descriptors.md)
- [Two `up` at once left nodes that `down` could not find](operations/up-twice-orphans-nodes.md)
- [The first recorder cut some frames, and kept some time twice](operations/recordings-cut-or-doubled.md)
- [Turning on the chart's autoscaler cut a cell to one pod](operations/autoscaler-cuts-the-pods.md)
- [`cluster check` passed while a member was out of its group](operations/check-passes-a-broken-member.md)
- [Three commands misled by what they printed](operations/commands-that-misled.md)
- [An unforced drain counted seats that a room could not use](operations/drain-counts-unusable-seats.md)
- [An interrupted replacement of a member led only to a recovery](operations/interrupted-replacement.md)
- [Joining and leaving were misreported](operations/joining-and-leaving-misreported.md)
- [A question to an ended loop was never answered](operations/question-to-an-ended-loop.md)
- [Bridges that were added again stayed refused](operations/readded-bridges-stay-refused.md)
- [`records status` succeeded with members dead that the file no longer listed](operations/status-hides-a-dead-member.md)
- [A member that did not hear a recorder let it be removed in mid-recording](operations/working-recorder-removed.md)
- [A directory's member that got no datagrams passed for well](operations/deaf-directory-passes-for-well.md)
- [A recorder that heard nothing passed every check](operations/deaf-recorder-passes-the-check.md)
- [Going back to the last release by the manual left every cell without a directory](operations/going-back-leaves-cells-dead.md)
- [Lane B had no spare, and nothing said so](operations/lane-with-no-spare.md)
- [A pong to a ping that was never sent made a node throw](operations/answer-from-the-future.md)
- [`cluster check` called a cell on one lane safe to upgrade](operations/check-passes-a-cell-on-one-lane.md)
- [The manual said that a drained recorder exits](operations/drained-recorder-stays.md)
- [A role threw as its node stopped](operations/role-outlives-its-threads.md)
- [`cluster check` passed while another cell was on one lane](operations/check-passes-beside-a-cell-on-one-lane.md)

## The room page and the console

- ["Leave the floor" put somebody on air](pages/back-button-opens-microphone.md)
- [One server out of its directory's reach blanked its whole cell in the console](pages/console-blind-to-a-cell.md)
- [The console showed free seats while joins were refused](pages/console-counts-closed-seats.md)
- [The console's dialogs could act on, or speak of, another room](pages/console-ends-the-wrong-room.md)
- [Five wrong or missing statements in the console](pages/console-says-what-is-not-so.md)
- [The room page said that no server could take a listener who was hearing](pages/page-denies-audio.md)
- [The room page gave up a grant that then came through](pages/page-gives-up-a-grant.md)
- [After an outage the room page went on air again unasked](pages/page-goes-live-after-outage.md)
- [The room page showed a speaker whose tab had crashed, and Listen waited for a prompt](pages/page-hides-lost-speaker.md)
- [The room page said "You are not on air" while the room heard the microphone](pages/page-hides-open-microphone.md)
- [The room page stayed on air when the floor left and came back unseen](pages/page-misses-a-lost-floor.md)
- [The room page could wait for ever with an open microphone](pages/page-waits-with-open-microphone.md)
- [A removed visitor could silence the room](pages/removed-visitor-takes-the-floor.md)
- [Calling off a cue closed the holder's microphone](pages/called-off-cue-closes-the-microphone.md)
- [The console was green about recordings and voices that were not](pages/console-hides-troubles.md)
- [The console took a room that existed for one that it had created](pages/existing-room-shown-as-created.md)
- [A voice with an expired link heard nothing, under "Connected"](pages/expired-link-deaf-on-stage.md)
- [A console's late write unmuted a voice, or recorded a room again](pages/late-write-undoes-a-mute.md)
- [The room page misled in cues and on stages](pages/room-page-in-cues-and-stages.md)
- [The room page blamed a healthy server for a move](pages/notice-blames-a-healthy-server.md)
- [A server that returned called its canary deaf](pages/canary-deaf-at-its-start.md)
- [The console missed a lost voice and a frozen listener](pages/console-misses-a-voice-or-listener.md)
- [During a cue, a browser's status named no speaker](pages/status-names-nobody-in-a-cue.md)
- [The wrong voice, or none, was shown as talking](pages/wrong-voice-shown-as-talking.md)
- [The room page showed a former speaker's value in place of the backend's](pages/old-holders-value-stays.md)

## Restores and recovery

- [A restore took another cluster's backup](recovery/another-clusters-backup.md)
- [A member that started on another cluster's disk stopped the registry, and overwrote a healthy log](recovery/another-clusters-disk.md)
- [A backup of a registry that was put back from an image replaced the good one](recovery/backup-of-an-image.md)
- [A backup of a registry that had lost its records replaced the good one](recovery/backup-of-nothing.md)
- [A backup to a pipe replaced the pipe](recovery/backup-replaces-pipe.md)
- [After `records restore --empty`, a cluster whose nodes started together never started](recovery/empty-restore-never-starts.md)
- [After `records restore --empty`, room ids and grants were issued again](recovery/empty-restore-reuses-ids.md)
- [One old disk forked a group that had been grown from one member](recovery/grown-group-forks.md)
- [A restored member that came back late overwrote all that was acknowledged since](recovery/late-restore-overwrites.md)
- [A restore of a group of one onto more members was withdrawn](recovery/lone-member-withdraws-restore.md)
- [With two of three cells gone, each `remove-cell` said to remove the other first](recovery/most-cells-gone.md)
- [Replacing a group's only member began a second, empty group](recovery/newcomer-founds-second-group.md)
- [A removed cell's directory member came back with its disk, and led a second directory](recovery/old-directory-member-forks.md)
- [After a restore one broker took every slot of its lane](recovery/one-broker-took-every-slot.md)
- [A cell that was removed, and added again on new nodes, never got a directory](recovery/readded-cell-never-starts.md)
- [A recovery rolled a running majority back](recovery/recover-beside-live-majority.md)
- [A recovery of five members with two survivors never ended](recovery/recover-five-never-starts.md)
- [A registry with 100,000 rooms never came back from a recovery](recovery/recovery-drowns-in-barriers.md)
- [A restore or a recovery erased every event](recovery/recovery-erases-events.md)
- [On two hosts, the recovery's runbook took every room off the air for good](recovery/recovery-keeps-dead-voters.md)
- [Removed cells that the cluster file still listed stopped every floor after a restore or a recovery](recovery/removed-cells-freeze-floors.md)
- [Cells that were removed after the backup stop every floor after a restore](recovery/removed-cells-in-the-backup.md)
- [A restore that opened an ended room again let its removed participants in](recovery/reopened-room-forgets-removals.md)
- [A directory that had been replaced, and still ran, took joins and answered for its cell](recovery/replaced-directory-returns.md)
- [A grown group's first member founded a second when its disk was replaced as it ran](recovery/replaced-disk-founds-again.md)
- [A registry that had been restored on other hosts came back, and acknowledged writes](recovery/replaced-registry-returns.md)
- [A restore that was run as root left a member that could not start](recovery/restore-as-root.md)
- [After a restore, the barrier took the word of a broker that had lost its slot](recovery/restore-asks-the-wrong-broker.md)
- [A restore brought back a drain that had been called off, and the voice server exited](recovery/restore-brings-back-a-drain.md)
- [A restore gave votes back to cells that had been removed, and silenced every room](recovery/restore-brings-back-voters.md)
- [After a restore from before a cell was added, two speakers had the floor](recovery/restore-forgets-newer-voters.md)
- [A restore let removed participants back in, and took any one cell's word for others](recovery/restore-forgets-removals.md)
- [A restore in the operator's own folder reported success](recovery/restore-in-the-operators-folder.md)
- [After a founding on a fast clock, a restore gave event ids out twice](recovery/restore-reuses-event-ids.md)
- [After a restore, voice servers whose bridges were newer than the backup stayed deaf](recovery/restore-strands-voice-servers.md)
- [Running nodes never found a registry that was restored on other hosts](recovery/restored-registry-not-found.md)
- [After a restore, a room that was made again under its name had two speakers](recovery/room-made-again-after-a-restore.md)
- [A restored RTP registration ended the one that had replaced it](recovery/rtp-restore-overtakes-a-request.md)
- [`set-members` with a silent newcomer stopped a healthy group](recovery/silent-newcomer-stops-group.md)
- [`stop-waiting` on a disk that was put back from an image loses writes (open)](recovery/stop-waiting-on-an-image.md)
- [Upgraded nodes passed for new ones](recovery/upgraded-nodes-passed-for-new.md)
- [A registry that had lost every disk began a new catalog beside running nodes](recovery/wiped-registry-seeds-afresh.md)
- [Restoring the wrong backup, and then the right one, let removed participants back in](recovery/wrong-backup-drops-removals.md)
- [A registry that heard no broker gave a backup of old records](recovery/backup-with-no-witness.md)
- [After a recovery, a room full of listeners ended as empty](recovery/full-room-timed-out.md)
- [Joined servers never found a registry that had moved](recovery/moved-registry-strands-joined-servers.md)
- [A full registry could not restore its own backup](recovery/restore-runs-out-of-heap.md)
- [A wiped cluster of one cell was founded anew](recovery/wiped-cluster-of-one-cell.md)
- [A full registry ran out of heap at every start after a recovery](recovery/recovery-runs-out-of-heap.md)
- [A catch-up by snapshot filled a full member's heap](recovery/catch-up-fills-the-heap.md)
- [A restored drain cuts off a cell's listeners at once (open)](recovery/restored-drain-unseats-listeners.md)
- [A new member behind a slow link never joined](recovery/newcomer-on-a-slow-link.md)
- [A large snapshot never arrives at 2 Mbit/s (open)](recovery/snapshot-times-out-on-a-slow-link.md)

## Speakers and encoders

- [A broker told all its speakers of a slot's change in one turn](speakers/all-speakers-told-in-one-turn.md)
- [The manual promised a backup for an application that is only silent](speakers/backup-and-a-silent-application.md)
- [Losing one broker put the backup on air](speakers/broker-loss-swaps-source.md)
- [DTMF was taken for Opus, and padding hid Opus](speakers/dtmf-heard-as-audio.md)
- [After the brokers restarted in a break, an encoder that registered again was not heard](speakers/encoder-counts-below-the-marks.md)
- [A frame of no duration threw on every voice server](speakers/frame-of-no-duration.md)
- [The node's DTLS goodbye hung ffmpeg](speakers/goodbye-hangs-ffmpeg.md)
- [New brokers numbered the holder below the listeners' marks](speakers/holder-numbered-too-low.md)
- [A speaker whose frames were all too late kept its backup off the air](speakers/late-speaker-keeps-backup-out.md)
- [One late speaker made a far cell take its brokers for dead](speakers/late-speaker-unfeeds-other-rooms.md)
- [A caster whom everybody heard was reported lost](speakers/live-speaker-reported-lost.md)
- [A speaker's long token did not fit in its hello](speakers/long-speaker-token.md)
- [OBS could not end its WHIP session](speakers/obs-cannot-hang-up.md)
- [A replaced speaker came back, took the air and ended its successor](speakers/old-speaker-ends-the-new.md)
- [A speaker on WebSocket was told that it was on air while its uplink stalled](speakers/on-air-while-uplink-stalls.md)
- [Two encoders with one SSRC took the air from each other](speakers/one-ssrc-takes-turns.md)
- [An encoder was taken for the slower twin of another](speakers/one-ssrc-two-encoders.md)
- [A paused RTP twin put the backup on air, and played its old audio](speakers/paused-twin-airs-the-backup.md)
- [Repeats of one RTP registration ended another](speakers/repeats-evict-the-backup.md)
- [A backup RTP encoder displaced a healthy one](speakers/rtp-backup-displaces-the-caster.md)
- [An RTP registration did not outlive its node](speakers/rtp-registration-lost-in-a-restart.md)
- [A repeated RTP registration left its first `Location` dead](speakers/rtp-repeat-kills-location.md)
- [A holder who sent nothing was reported on air](speakers/silent-holder-on-air.md)
- [`speak --live` sent a backlog as fresh](speakers/speak-live-falls-behind.md)
- [`speak --live` lost the first 220 ms after a pause in capture](speakers/speak-live-loses-audio-after-a-pause.md)
- [A speaker knew only the doors of its URL](speakers/speaker-learns-no-doors.md)
- [A speaker stayed with deposed brokers](speakers/speaker-stays-with-deposed-brokers.md)
- [Each takeover added the other source's sequence to the count](speakers/takeovers-overflow.md)
- [A tunnelled speaker kept both lanes on one door](speakers/tunnels-share-a-door.md)
- [One lost host took both lanes of a tunnelled speaker](speakers/tunnels-share-a-host.md)
- [A restarted twin followed the backup](speakers/twin-follows-the-backup.md)
- [An RTP twin that lost a packet before a pause played the next one again](speakers/twin-repeats-a-frame.md)
- [An RTP twin that restarted while its encoder paused played packets twice](speakers/twin-restarted-in-a-pause.md)
- [A stage was heard twice when a slower lane's mixer took over](speakers/two-mixers-heard-in-turn.md)
- [RTP twins that had waited for the floor played packets twice](speakers/waiting-twins-count-apart.md)
- [A repeated DTLS flight stopped ffmpeg's audio](speakers/whip-repeat-stops-ffmpeg.md)
- [A WHIP encoder that kept restarting evicted a waiting RTP registration](speakers/whip-restarts-evict-rtp.md)
- [A sound that ends a broker](speakers/a-sound-that-ends-a-broker.md)
- [An abandoned microphone took the air from its successor](speakers/abandoned-microphone-takes-the-air.md)
- [A backup began with sound that the main had just played](speakers/backup-repeats-the-main.md)
- [A C speaker that muted between words lost the next ones](speakers/c-mute-loses-the-next-words.md)
- [The C library's speaker sent no in-band FEC](speakers/c-speaker-sends-no-fec.md)
- [Calling off a cue in its last second silenced the stage](speakers/called-off-cue-silences-a-stage.md)
- [A voice in the other region was left out, and reported on air](speakers/far-voice-left-out.md)
- [An RTP encoder behind a full link was played seconds late](speakers/full-link-dated-afresh.md)
- [An RTP backlog that drained with jitter was played up to 3 s late](speakers/jittery-backlog-dated-afresh.md)
- [Listeners stayed deaf after hearing a source that only one broker knew](speakers/marks-left-by-a-lost-source.md)
- [A microphone never called `onOtherVoices`](speakers/microphone-never-gives-other-voices.md)
- [A mixer that failed to start was never tried again](speakers/mixer-not-tried-again.md)
- [Across regions, muting one voice cut a hole in the others](speakers/mute-changes-the-mixer.md)
- [One cut link took a voice out of the mix](speakers/one-cut-link-loses-a-voice.md)
- [A server with one lane heard nothing while a backup waited](speakers/one-lane-without-the-source.md)
- [A phone lost its sound device, and its app was not told](speakers/phone-loses-its-microphone-unnoticed.md)
- [A replay of a stage said that its voices were talking](speakers/replayed-stage-names-its-voices.md)
- [A source kept the air while nothing usable came from it](speakers/source-kept-the-air-on-its-word.md)
- [After a pause, `speak --live` sent its first packets 200 ms old](speakers/speak-live-is-late-after-a-pause.md)
- [A speaker that lost UDP to both brokers never tunnelled](speakers/speaker-never-tunnels-once-connected.md)
- [During a cue, one late frame made listeners show nobody talking](speakers/talkers-vanish-in-a-cue.md)
- [One frame used up a speaker's sequences, and a node then threw](speakers/top-sequence.md)
- [A tunnelled speaker whose address changed was silent for 5 s](speakers/tunnel-kept-after-a-new-address.md)
- [A voice whose token had expired heard nobody on the stage](speakers/voice-deaf-after-its-token-expired.md)
- [A microphone that had stood still sent old speech as fresh](speakers/woken-microphone-airs-old-speech.md)
- [A microphone that gives bursts lost two more after a dropout](speakers/bursty-microphone-loses-words.md)
- [A stage's voice that came in bursts broke up, on starved cores](speakers/bursty-voice-on-a-stage.md)
- [A backlog that kept growing was sent as fresh](speakers/growing-backlog-taken-for-pauses.md)
- [A late application kept its backup encoder waiting](speakers/late-application-keeps-its-backup-waiting.md)
- [A stage fell silent when one broker died while the other was being replaced](speakers/mixer-lost-in-a-planned-move.md)
- [A stage lost 0.1 s whenever its room changed brokers](speakers/planned-change-of-mixer.md)
- [A loud voice with steep edges clipped after the limiter](speakers/shrill-voice-clips.md)
- [A route that gained a delay was taken for an encoder's pause](speakers/slow-route-taken-for-a-pause.md)
- [An application stayed unheard after its backup was lost with the other broker](speakers/application-under-a-lost-backup.md)
- [A C app's stalled capture thread aired old sound as fresh](speakers/c-capture-thread-stalls.md)
- [An RTP encoder whose clock stops with its capture is taken for late (open)](speakers/clock-that-stops-with-capture.md)
- [A deaf mixer cost a stage's voices over 500 ms across two regions](speakers/deaf-mixer-across-regions.md)
- [A source that came late shut out one that was in time](speakers/late-source-shuts-out-a-timely-one.md)
- [An RTP route's delay was forgotten, and a slow clock was taken for one](speakers/route-delay-forgotten.md)
- [Far listeners missed a far speaker that had no UDP](speakers/far-speaker-without-udp.md)
- [A live source that was too late kept its backup off the air](speakers/late-live-source-keeps-backup-off.md)
- [A late mix shut out a timely one in a voice's monitor](speakers/late-mix-shuts-out-a-timely-one.md)
- [A mixer that took over repeated a voice's last words](speakers/mixers-share-a-timeline.md)
- [A rebooted RTP encoder was late for good](speakers/rebooted-encoder-stays-late.md)
- [A slow host's broker took a voice off the air for everybody](speakers/slow-broker-airs-a-poorer-mix.md)
- [A slow host's broker numbered its late mix above the timely one](speakers/slow-broker-renumbers-a-late-mix.md)
- [`speak --live` stalled its own source while it waited for the floor](speakers/speak-stalls-its-live-source.md)
- [Many tiny breaks in capture pass for a queue (open)](speakers/tiny-breaks-pass-for-a-queue.md)
- [A check seemed to hear 20 ms of a stage twice (the checker's mistake)](speakers/last-check-repeats-a-frame.md)
- [The goodbye still hung ffmpeg with `dtls_active`](speakers/goodbye-hangs-an-active-ffmpeg.md)
- [`speak --live` drops the first words of push-to-talk phrases (open)](speakers/sawtooth-delay-drops-first-words.md)
- [A live source fell silent for a second as it took the air back](speakers/silence-as-a-live-source-returns.md)
- [ffmpeg's timestamps overshoot after a pause, and its fresh audio is dropped](speakers/timestamps-overshoot-after-a-pause.md)
- [A browser caster is unheard for 0.9 s when one host sends nearly too late (open)](speakers/way-that-is-nearly-too-late.md)
- [One voice's retained value replaced another's](speakers/voices-replace-each-others-values.md)
- [Short runs of an app pushed out a caster's retained value](speakers/short-runs-evict-a-value.md)
- [A voice got its old stay back after a turn alone](speakers/stage-resumes-after-a-lone-turn.md)

## Raft and storage

- [A whole file lacked three frames that were taken for repeats](storage/first-words-taken-for-repeats.md)
- [A follower acknowledged an entry that it had not synced](storage/acknowledged-before-sync.md)
- [A faulty recorder could stop the whole registry](storage/recorder-that-lies.md)
- [A group whose disk had been full never elected a leader again](storage/candidate-on-a-full-disk.md)
- [A group has no leader if only a leaving member has the change of members](storage/change-only-at-a-leaver.md)
- [A power cut during `records set-members` left the group without a leader for good](storage/cut-in-a-change-of-members.md)
- [A log whose end was corrupt or missing passed for whole](storage/cut-log-passes-for-whole.md)
- [A follower's full disk ran the leader out of memory](storage/full-disk-kills-leader.md)
- [A member whose disk hung passed for ready](storage/hung-disk-passes-for-ready.md)
- [A leader whose disk hung in a snapshot never handed over](storage/hung-disk-stops-group.md)
- [A new leader led for ever, and took no write](storage/leader-never-ready.md)
- [A group's only member waited for a retired one, and nothing said so](storage/lone-member-waits-unseen.md)
- [The tools took a damaged or half-filled disk for a whole one](storage/partial-disks-pass-for-whole.md)
- [A power cut that saved sectors out of order counted as damage](storage/power-cut-counts-as-damage.md)
- [Two races in Ratis 3.3.0 around a change of term](storage/ratis-term-races.md)
- [Voice servers waited for frames that both brokers had refused](storage/refused-start-of-a-turn.md)
- [An entry that replaced a synced one was acknowledged before its own sync](storage/replaced-entry-acknowledged-early.md)
- [`set-members` reported success for a new address, and changed nothing](storage/set-members-ignores-address.md)
- [Writes take up to 6.9 s to return after a power cut under 700 busy rooms](storage/slow-return-after-a-power-cut.md)
- [A registry of one could never remove a member that it had replaced](storage/small-registry-keeps-old-member.md)
- [`records status` succeeded with a member cut off](storage/status-passes-cut-off-member.md)
- [Two members of three wait for the third](storage/two-of-three-wait.md)
- [A follower left its group for 2 s over a snapshot that it did not need](storage/unneeded-snapshot.md)
- [A node that had refused to start still wrote to its folder](storage/write-after-refused-start.md)
- [Recordings that lost frames, or were wrong about them](storage/recordings-that-lost-frames.md)
- [After a restore, a member that restarted skipped acknowledged writes](storage/members-differ-after-a-restore.md)
- [After a power cut, rot in the last entries passed for a torn write](storage/rot-after-a-power-cut.md)
- [A file drifted with a source that ran fast or slow](storage/a-source-that-drifts.md)
- [One broken packet ended a file for players](storage/broken-packet-ends-a-file.md)
- [Changing the store lost what running recordings had shipped](storage/changed-store-loses-pieces.md)
- [Steps of the cluster's clock moved a file's audio and its end](storage/clock-steps-move-a-file.md)
- [A cluster took another's file for its own](storage/clusters-swap-files.md)
- [Frames that were lost at an edge left no hole](storage/edges-hide-losses.md)
- [The first recorder back from a partition got every recording](storage/first-recorder-back-gets-all.md)
- [A hole across a hand-off counted as one frame](storage/hole-across-a-hand-off.md)
- [A store that hung showed no trouble](storage/hung-store-is-silent.md)
- [Recorders that could keep nothing got no stand-in](storage/no-stand-in-for-a-useless-recorder.md)
- [A recorder went on dropping a source whose rival had died](storage/recorder-stuck-on-a-dead-source.md)
- [Every user of a host could read recordings and spools](storage/recordings-readable-by-all.md)
- [One refused piece stopped the shipping of all rooms](storage/refused-piece-stops-shipping.md)
- [A room that was restored while its pieces were deleted went unrecorded](storage/restore-while-clearing.md)
- [Four wrong assumptions about S3 and its client](storage/s3-assumptions.md)
- [What was recorded between two restores was deleted](storage/second-restore-deletes-speech.md)
- [A recorder that got SIGTERM shipped nothing](storage/sigterm-ships-nothing.md)
- [A file began with speech from before its start](storage/speech-before-the-start.md)
- [A cut-off mixer's stray frames spoilt a stage's file](storage/stray-frames-of-a-mixer.md)
- [A file that lacked heard words was called whole](storage/whole-on-one-lane.md)
- [A file was often called not whole after one fault](storage/not-whole-after-one-fault.md)
- [Two ways in which a `whole` file lacked frames that were heard](storage/whole-without-the-end-of-a-phrase.md)
- [A file was called whole without last words that only the other lane had carried](storage/last-words-on-the-other-lane.md)
- [Speech after an outage of both lanes lay 400 ms early](storage/misplaced-after-an-outage.md)
- [Ratis logged `available = -4` in an election](storage/ratis-logs-a-negative-count.md)
- [A slow member never counted as caught up while the others wrote](storage/slow-member-never-catches-up.md)
- [A step of the frames' dates put silence in the wrong place](storage/steps-of-the-dates.md)
- [Nothing reported a turn after a restore that no recorder saw](storage/turn-after-a-restore-unreported.md)
- [A file kept the wrong one of two sources, or both](storage/two-sources-in-a-file.md)
- [A stage's file grew with each change of mixer](storage/a-stage-outgrows-its-show.md)
- [After a caster's stall, a file said 0.4 s twice](storage/backlog-said-twice.md)
- [A group of one resigned after its process had stood still](storage/lone-leader-resigns-after-a-pause.md)
- [A lost assembler left a second file in the store](storage/second-file-of-a-lost-assembler.md)
- [`listen --out` mixed stereo down if a mono speaker came first](storage/stereo-written-as-mono.md)
- [A file was too short if a recorder was told the time late](storage/tape-set-by-a-late-clock.md)
- [A file held speech from long after its stop](storage/missed-stop-taken-for-a-step.md)
- [A recorder that is told the time late misplaces a file's start or stop](storage/recorder-told-the-time-late.md)
- [The time that a holder was away was counted as missing frames](storage/silence-counted-as-missing.md)
- [A stage's recording was called whole though no mixer had run](storage/whole-without-a-mix.md)
- [The upgrade split a registry that was never restored](storage/upgrade-splits-members-that-caught-up.md)
- [A recording kept messages from after its stop, and piled others up](storage/messages-after-the-stop.md)
- [A recorder that woke from a pause kept speech from after the stop](storage/woken-recorder-looks-in-touch.md)

## Tests and drills

- [The benchmarks' tests depended on their neighbours](testing/benchmarks-beside-other-tests.md)
- [Four test classes failed now and then](testing/brittle-tests.md)
- [Browser tests could fail when a server was busy for a moment](testing/browser-tests-and-busy-servers.md)
- [The demo ended void on two cores](testing/demo-void-on-two-cores.md)
- [The demo failed P9, though no audio went to the dead](testing/stale-sends-of-broker-threads.md)
- [The drill on two hosts was void beside the benchmarks' tests](testing/drill-on-hosts-beside-benchmarks.md)
- [Tests that were eased after a failure](testing/eased-tests.md)
- [The fan-out benchmark failed with 1,500 rooms](testing/fanout-with-many-rooms.md)
- [The drill's judge reported an assignment lost that the directory had](testing/judge-takes-unlisted-for-lost.md)
- [A test could wait for ever, and the build with it](testing/test-waits-for-ever.md)
- [Two tests of joins passed by their seeds' luck](testing/two-tests-of-luck.md)
- [The torture test copied a member that was still running](testing/copy-of-a-running-member.md)
- [A node could crash, or a suite skip its tests, and CI stayed green](testing/crashes-left-ci-green.md)
- [CI accepted a void demo, whatever had voided it](testing/any-void-demo-passed.md)
- [A test of growth counted the servers' idle traffic as load](testing/growth-counted-idle-traffic.md)
- [Two tests of the records raced their own set-up](testing/two-races-in-set-up.md)
- [The watch for crashes failed a suite over its own test](testing/watcher-reads-its-own-test.md)
- [No test noticed a broker that forwards a speaker without the floor](testing/mutant-of-the-floor-survived.md)
- [Safety rules could be switched off, and their tests still passed](testing/mutants-that-survived.md)
- [Browser tests fail on a starved host (open)](testing/browser-tests-on-a-starved-host.md)
- [The browser tests' encoder ran 5% fast, and its speech was not recognised](testing/test-encoder-ran-fast.md)
- [A test's request id outgrew its limit, and the refusal passed for an answer](testing/request-id-outgrew-its-limit.md)
