# Counters for debugging

Nodes of 0.6.0 export these beside [the metrics that operators act on](../../docs/metrics.md). They explain a measurement or a fault to somebody who knows the code.

| Metric | Meaning |
|---|---|
| `cold`, `warm_up_joins_total`, `warm_up_browsers_total` | 1 until the node has warmed up, which takes 12,000 private joins, and on a voice server about 1,000 of browsers |
| `loop_helped_turns_total` | Turns that one of a role's threads ran for another, which was late. It rises with stolen CPU |
| `catalog_version`, `catalog_caught_up` | Its catalog's version, and 1 while that has caught up |
| `links_up` | Its working links to other nodes |
| `other_versions_total` | Connections that it refused for their protocol version, by `kind` |
| `listeners`, `standbys`, `joining`, `rooms` | How many it has now |
| `absences_total` | Times that it learned from the roll call that another server of its cell was absent |
| `joins_total`, `refused_total`, `ended_total`, `takeovers_total`, `covers_total` | Joins, refusals and ends by kind, and what it did as a standby |
| `slow_devices_total`, `slow_links_total`, `thinnings_total` | Times that a listener's device or link was slow, and that it was thinned, by cause |
| `join_wait_us_total` | How long apps' joins waited, summed: in the `queue`, for the check of the `token`, and for the feed and the `directory` |
| `admission_ms_total` | The time for which joins were waiting, by whether their queue was `open`, `slow` because audio was late, `shut`, or `diverted` to other servers |
| `locates_total`, `locates_found_full_total`, `locates_told_to_wait_total` | Questions that it answered as a door, those that found the cell without a seat, and those that met a flood of joins |
| `canary`, `canary_frames_total`, `canary_frames_lost_total`, `canary_frame_age_ms` | The canary: 1 for the `kind` that is its state; what it played and missed; how old its last frame was |
| `deliveries_total`, `audio_datagrams_total`, `audio_bytes_total` | Frames, datagrams and payload bytes sent to listeners, repeats included |
| `whep_deliveries_total`, `whep_packets_total`, `whep_repairs_total` | Frames sent to WHEP players; their packets; packets sent again, by `kind` |
| `whep_reported_packets_total`, `rtcp_reports_total` | By `kind`: packets that players say were `due` and `lost`; reports `sent` and `received` |
| `standby_deliveries_total` | Frames that it sent as a native listener's standby |
| `gray_episodes_total` | Times that it was too slow to reach its listeners while the rest of its cell was not, so that their standbys played |
| `lateness_ms`, `weight_percent`, `sent_away_total` | How late it has been over the last minute, the share of its usual listeners that it is given for that, and the times that it asked one to move. If the weight stays low, replace that host |
| `settled` | 1 once its speakers and subscribers have had the time to come back after its start |
| `frames_received_total`, `lane_first_total`, `holes_in_both_lanes_total` | Frames by lane, which copy came first, and frames that neither lane brought. Voice servers have these too |
| `holdovers_total` | How often it kept a holder on the air because the registry was late in a hand-off |
| `track_frames_left_out_total` | Frames of voices that a voice server did not send on, because they were muted or not among the three loudest |
| `frames_mixed_total` | Frames that the node's live mixers have made. Those that they were too slow for are dropped as `mixer_behind`. Its `role` is `mixer` |
| `mixer_processes`, `mixer_failures_total` | The mixers' processes, of which one is a spare, and those that `died` or `stalled`. The last crash is described in `mixer-crash.log`, in the node's data folder |
| `registry_leader`, `slots_vacant`, `slots_unanswered`, `barriers_pending` | 1 at the leader; slots with no broker; slots whose broker does not answer this member; and barriers that have yet to pass |
| `room_moves_total` | Rooms that it gave another broker |
| `not_listening_ms_total` | For how long a member of the registry or of a directory was paused, over 100 ms behind its socket, or dropping datagrams |
| `log_caught_up`, `log_leads`, `log_term`, `log_applied_index` | The member's Raft state |
| `log_refused_total` (`not_leader`, `too_large`, `too_many`), `log_unknown_total` | Commands that were not acknowledged |
| `log_faults_total`, `log_damaged_files_total`, `log_slow_disk_handovers_total` | Trouble with the disk |
| `log_orders_withdrawn_total` | Restores and recoveries that were not carried out |
| `leader_cut_off`, `log_cut_off_handovers_total` | 1 while another member reaches a peer that this leader does not; and how often it has passed the lead for that reason |
| `log_leader_changes_total`, `log_successions_total`, `log_snapshots_total`, `log_snapshots_put_off_total` | Elections and compaction |
