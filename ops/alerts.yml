# Prometheus alert rules, for a scrape every 5 s or so. docs/operations.md says what to do about each.
groups:
  - name: stagecast
    rules:
      - alert: NodeDown
        expr: up{job="stagecast"} == 0
        for: 10s
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: NodeNotReady
        expr: stagecast_ready == 0
        for: 30s
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} is not ready; its /readyz says why"}
      - alert: WrongBuild
        expr: max by (node) (stagecast_standing_aside) == 1
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} is too old or too new for the level in force, and does no work"}
      - alert: NodeRestarting
        expr: resets(stagecast_uptime_ms[10m]) >= 3
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} keeps restarting"}
      - alert: DeadAir
        expr: sum(stagecast_speaker_lost_main_room_listeners) > 1
        for: 5s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} listeners of a main room hear nothing, since their floor holder is not connected; the console names the room"}
      - alert: SpeakerLost
        expr: sum(stagecast_dead_air_listeners{kind="speaker_lost"}) > 0
        for: 20s
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} listeners are in rooms whose floor holder is not connected; the console names them"}
      - alert: SpeakerSilent
        expr: sum(stagecast_dead_air_listeners{kind="speaker_silent"}) > 0
        for: 20s
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} listeners have heard nothing for 30 s from a floor holder who is connected"}
      - alert: SpeakerUnprotected
        expr: max(stagecast_unprotected_rooms) > 0
        for: 30s
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} rooms would fall silent with the one machine that takes in their speaker; the console marks them"}
      - alert: MixerFails
        expr: increase(stagecast_mixer_failures_total[5m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "A mixers' process of {{ $labels.node }} {{ $labels.kind }}; its log says why, such as that libopus is missing"}
      - alert: RecordingFails
        expr: increase(stagecast_recording_failures_total[90s]) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.node }} cannot use its {{ $labels.kind }}; `stagecast recording list` says why"}
      - alert: CanaryDeaf
        expr: max by (cell) (stagecast_canary{kind="deaf"}) == 1
        for: 5s
        labels: {severity: page}
        annotations: {summary: "A listener who comes to {{ $labels.cell }} now gets no audio there"}
      - alert: OneLaneSilent
        expr: |
          (min by (cell, node) (rate(stagecast_frames_received_total{role="voice"}[15s])) == 0)
          and (max by (cell, node) (rate(stagecast_frames_received_total{role="voice"}[15s])) > 1)
        for: 5s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.node }} gets audio on one lane only, so the next failure will be heard"}
      - alert: AudioLost
        expr: sum by (cell) (rate(stagecast_holes_in_both_lanes_total[30s])) / count by (cell) (stagecast_holes_in_both_lanes_total) > 0.5
        labels: {severity: page}
        annotations: {summary: "{{ $labels.cell }} misses frames on both lanes"}
      - alert: ListenersHearPoorly
        expr: |
          sum by (cell) (rate(stagecast_listening_seconds_total{kind="poor"}[1m]))
          > sum by (cell) (rate(stagecast_listening_seconds_total[1m])) / 10 > 20
        for: 30s
        labels: {severity: ticket}
        annotations: {summary: "Over a tenth of the listeners in {{ $labels.cell }} report long gaps or much concealed sound"}
      - alert: RoomOverBitrate
        expr: |
          sum by (room) (stagecast_room_egress_kbit_s) > scalar(sum(stagecast_room_egress_kbit_s)) / 10
          and max by (room) (stagecast_room_kbit_s) > 48
        for: 30s
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.room }} sends {{ $value }} kbit/s of audio, at over 1.5 times the bitrate that a cluster is sized by"}
      - alert: LaneArrivesExpired
        expr: sum by (cell, reason) (rate(stagecast_dropped_total{reason=~"too_old_on_lane_.*"}[30s])) > 1
        for: 10s
        labels: {severity: page}
        annotations: {summary: "Frames reach {{ $labels.cell }} over 400 ms old ({{ $labels.reason }})"}
      - alert: ClockDistrusted
        expr: max by (node) (stagecast_wall_clock_distrusted) == 1
        for: 10s
        labels: {severity: ticket}
        annotations: {summary: "The wall clock of {{ $labels.node }} is over 20 ms off, so it is not used to date audio"}
      - alert: ClocksDisagree
        expr: max(stagecast_wall_clock_skew_ms) > 20
        for: 30s
        labels: {severity: ticket}
        annotations: {summary: "Two servers' wall clocks seem {{ $value }} ms apart, and far listeners rely on 20 at most"}
      - alert: BrokerSlotVacant
        expr: max(stagecast_slots_vacant) > 0 or min(stagecast_slots_unanswered) > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "A broker slot has no holder that answers, and no spare"}
      - alert: RegistryWithoutLeader
        expr: absent(stagecast_log_leads{role="registry"} == 1)
        for: 10s
        labels: {severity: page}
        annotations: {summary: "Rooms and the floor cannot change; audio goes on"}
      - alert: DirectoryUnavailable
        expr: max by (cell) (stagecast_directory_available) == 0
        for: 10s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.cell }} takes no new listeners; those seated hear on"}
      - alert: GroupWaitsForMember
        expr: max by (role, cell, kind) (stagecast_log_waits_for) == 1
        for: 10s
        labels: {severity: page}
        annotations:
          summary: >-
            The {{ $labels.role }} takes no writes until {{ $labels.kind }} answers. If you cannot start it, run:
            stagecast records stop-waiting{{ if eq $labels.role "directory" }} --cell {{ $labels.cell }}{{ end }}
      - alert: HandOffStuck
        expr: max(min_over_time(stagecast_barriers_pending[20s])) > 0
        for: 20s
        labels: {severity: ticket}
        annotations: {summary: "A fence has been waiting for cells or brokers to acknowledge it"}
      - alert: JoinsRefused
        expr: |
          sum by (cell) (rate(stagecast_dropped_total{role="voice",reason="busy"}[1m])) > 1
          or sum by (cell) (rate(stagecast_locates_found_full_total[1m])) > 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.cell }} is turning listeners away"}
      - alert: NoReserve
        expr: max by (cell) (stagecast_cell_has_reserve) == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.cell }} has voice servers on fewer than three machines, and keeps no room for losing one"}
      - alert: CatalogOutgrowsNode
        expr: stagecast_catalog_bytes > 0.8 * stagecast_catalog_capacity_bytes
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The catalog at {{ $labels.node }} is near its budget; end some rooms, or raise catalog_mib"}
      - alert: LoopSaturated
        expr: avg_over_time(stagecast_loop_load_percent[1m]) > 85
        labels: {severity: page}
        annotations: {summary: "The {{ $labels.role }} of {{ $labels.node }} has no time to spare"}
      - alert: LoopStalled
        expr: stagecast_loop_worst_stall_us > 200000 and on (node) stagecast_uptime_ms > 150000
        labels: {severity: ticket}
        annotations: {summary: "The {{ $labels.role }} of {{ $labels.node }} stood still for over 200 ms"}
      - alert: KernelDrops
        expr: increase(stagecast_dropped_total{reason="kernel_receive_buffer"}[1m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The socket of the {{ $labels.role }} of {{ $labels.node }} overflowed"}
      - alert: SendDrops
        expr: increase(stagecast_dropped_total{reason=~"kernel_send_queue|send_refused|xdp_ring_full|xdp_driver_refused"}[1m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The host of {{ $labels.node }} drops datagrams on their way out ({{ $labels.reason }})"}
      - alert: XdpFallback
        expr: stagecast_xdp_fallback_threads > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} threads of {{ $labels.node }} send by plain UDP in place of AF_XDP"}
      - alert: DiskFaults
        expr: increase(stagecast_log_faults_total[5m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} cannot write its records"}
      - alert: CredentialsUnusable
        expr: stagecast_credentials_unusable == 1
        for: 10s
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} cannot use its new key or certificate files, and keeps the old"}
      - alert: KeysDiffer
        expr: stagecast_key_serial < scalar(max(stagecast_key_serial))
        for: 3m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} lacks the last change of keys, and may still trust a revoked node"}
      - alert: CertificateExpiring
        expr: stagecast_certificate_expiry_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The TLS certificate of {{ $labels.node }} has under three weeks left"}
      - alert: Bug
        expr: increase(stagecast_loop_errors_total[5m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The {{ $labels.role }} of {{ $labels.node }} threw an exception; see its log"}
