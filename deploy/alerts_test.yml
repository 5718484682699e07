# Each test has a series that must fire its alert, and a similar one that must not.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="bulkmover", instance="a"}', values: 1 0x5}
      - {series: 'up{job="bulkmover", instance="restarted"}', values: 1 1 1 0 1 1}
    alert_rule_test:
      - alertname: BulkmoverNodeDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, job: bulkmover, instance: a}
            exp_annotations: {summary: a does not answer scrapes.}

  - interval: 1m
    input_series:
      - {series: 'bulkmover_raft_is_leader{group="1", node="4"}', values: 1 0x5}
      - {series: 'bulkmover_raft_is_leader{group="2", node="7"}', values: 1 0x5}
      - {series: 'bulkmover_raft_is_leader{group="2", node="8"}', values: 0 1x5}
      - {series: 'bulkmover_raft_term{group="1", node="4"}', values: 1+1x20}
      - {series: 'bulkmover_raft_term{group="2", node="7"}', values: 50x10 53x10}
      # Groups 3 and 4 reboot, and only group 4 then has frequent elections.
      - {series: 'bulkmover_raft_term{group="3", node="10"}', values: 50x10 1800000000000x10}
      - {series: 'bulkmover_raft_term{group="4", node="13"}', values: 50x6 1800000000000+1x14}
    alert_rule_test:
      - alertname: BulkmoverGroupHasNoLeader
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, group: "1"}
            exp_annotations: {summary: Group 1 has no leader and serves no request.}
      - alertname: BulkmoverFrequentElections
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, group: "1"}
            exp_annotations: {summary: Group 1 had more than 10 elections in 15 minutes.}
          - exp_labels: {severity: warning, group: "4"}
            exp_annotations: {summary: Group 4 had more than 10 elections in 15 minutes.}

  # Every node of group 1 stops after 2 minutes, and every control node after 10. Group 2 is only cut off from the control
  # group. Cluster b removes its group 3 after 2 minutes.
  - interval: 1m
    input_series:
      - {series: 'bulkmover_raft_is_leader{group="0", node="1"}', values: 1x9 stale}
      - {series: 'bulkmover_raft_is_leader{group="1", node="4"}', values: 1 1 stale}
      - {series: 'bulkmover_raft_is_leader{group="2", node="7"}', values: 1x130}
      - {series: 'bulkmover_registered_group_has_leader{cluster_id="b", group="0", registered_group="0"}', values: 1x130}
      - {series: 'bulkmover_registered_group_has_leader{cluster_id="b", group="0", registered_group="3"}', values: 1 1 stale}
      - {series: 'bulkmover_registered_group_has_leader{group="0", registered_group="0"}', values: 1x9 stale}
      - {series: 'bulkmover_registered_group_has_leader{group="0", registered_group="1"}', values: 1 1 0x7 stale}
      - {series: 'bulkmover_registered_group_has_leader{group="0", registered_group="2"}', values: 1 1 0x7 stale}
    alert_rule_test:
      - alertname: BulkmoverGroupHasNoLeader
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, group: "1"}
            exp_annotations: {summary: Group 1 has no leader and serves no request.}
      - alertname: BulkmoverGroupHasNoLeader
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: critical, group: "0"}
            exp_annotations: {summary: Group 0 has no leader and serves no request.}
          - exp_labels: {severity: critical, group: "1"}
            exp_annotations: {summary: Group 1 has no leader and serves no request.}

  - interval: 1m
    input_series:
      - {series: 'bulkmover_group_members{group="1", health="lagging"}', values: 1x10 0x30}
      - {series: 'bulkmover_group_members{group="1", health="down"}', values: 0x10 1x30}
      - {series: 'bulkmover_group_members{group="2", health="current"}', values: 3x40}
      - {series: 'bulkmover_disk_available_bytes{node="4"}', values: 0x40}
      - {series: 'bulkmover_disk_available_bytes{node="5"}', values: 2000000000x40}
      - {series: 'bulkmover_certificate_expiry_timestamp_seconds{node="4"}', values: 86400x40}
      - {series: 'bulkmover_certificate_expiry_timestamp_seconds{node="5"}', values: 8640000x40}
      - {series: 'bulkmover_certificate_expiry_timestamp_seconds{node="6"}', values: 0x40}
    alert_rule_test:
      - alertname: BulkmoverReplicaNotCurrent
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning, group: "1"}
            exp_annotations: {summary: Group 1 has had a member down or lagging for 30 minutes.}
      - alertname: BulkmoverDiskLow
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, node: "4"}
            exp_annotations: {summary: Node 4 has under 1 GB of disk space beyond its margin and reservations.}
      - alertname: BulkmoverCertificateExpiring
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, node: "4"}
            exp_annotations: {summary: "The certificate of node 4, or its CA, expires within 14 days."}

  - interval: 1m
    input_series:
      - {series: 'bulkmover_requests_total{group="1", method="KV/Put", result="ok"}', values: 0+1000x20}
      - {series: 'bulkmover_requests_total{group="1", method="KV/Put", result="overloaded"}', values: 0+20x20}
      - {series: 'bulkmover_requests_total{group="2", method="KV/Put", result="ok"}', values: 0+1000x20}
      - {series: 'bulkmover_requests_total{group="2", method="KV/Put", result="not_leader"}', values: 0+500x20}
    alert_rule_test:
      - alertname: BulkmoverRequestsFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, group: "1"}
            exp_annotations: {summary: More than 1% of the requests to group 1 fail.}

  # Both groups slow down after 30 minutes; only group 1 receives a move.
  - interval: 1m
    input_series:
      - {series: 'bulkmover_request_duration_seconds_bucket{group="1", kind="write", le="0.001"}', values: 0+100x30 3000x30}
      - {series: 'bulkmover_request_duration_seconds_bucket{group="1", kind="write", le="0.005"}', values: 0+100x60}
      - {series: 'bulkmover_request_duration_seconds_bucket{group="1", kind="write", le="+Inf"}', values: 0+100x60}
      - {series: 'bulkmover_request_duration_seconds_bucket{group="2", kind="write", le="0.001"}', values: 0+100x30 3000x30}
      - {series: 'bulkmover_request_duration_seconds_bucket{group="2", kind="write", le="0.005"}', values: 0+100x60}
      - {series: 'bulkmover_request_duration_seconds_bucket{group="2", kind="write", le="+Inf"}', values: 0+100x60}
      - {series: 'bulkmover_received_bytes_total{group="1", purpose="move"}', values: 0+1000x60}
      - {series: 'bulkmover_received_bytes_total{group="2", purpose="move"}', values: 5000x60}
    alert_rule_test:
      - {alertname: BulkmoverMoveSlowsForeground, eval_time: 29m}
      - alertname: BulkmoverMoveSlowsForeground
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, group: "1", kind: write}
            exp_annotations: {summary: "Group 1 is receiving a move, and its write p99 is over twice its baseline."}

  - interval: 1m
    input_series:
      - {series: 'bulkmover_move_state{partition="<a/\"b\">", state="copying"}', values: 1x40}
      - {series: 'bulkmover_move_bytes_per_second{partition="<a/\"b\">"}', values: 0x40}
      - {series: 'bulkmover_move_state{partition="fast", state="copying"}', values: 1x40}
      - {series: 'bulkmover_move_bytes_per_second{partition="fast"}', values: 1000x40}
      - {series: 'bulkmover_move_pause_allowance_seconds{partition="fast"}', values: 600x40}
      - {series: 'bulkmover_move_state{partition="idle", state="paused"}', values: 1x40}
      - {series: 'bulkmover_move_bytes_per_second{partition="idle"}', values: 0x40}
      - {series: 'bulkmover_move_pause_allowance_seconds{partition="idle"}', values: 0x40}
      - {series: 'bulkmover_move_state{partition="written", state="paused"}', values: 1x40}
      - {series: 'bulkmover_move_pause_allowance_seconds{partition="written"}', values: 4000-60x40}
      - {series: 'bulkmover_move_state{partition="behind", state="catching_up"}', values: 1x40}
      - {series: 'bulkmover_move_state{partition="held", state="ready"}', values: 1x40}
    alert_rule_test:
      - alertname: BulkmoverMoveStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, partition: '<a/"b">'}
            exp_annotations: {summary: 'The move of "<a/\"b\">" has copied nothing for 15 minutes.'}
      - alertname: BulkmoverMoveNotConverging
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning, partition: behind}
            exp_annotations: {summary: The move of "behind" has been catching up for 30 minutes.}
      - {alertname: BulkmoverPauseAllowanceLow, eval_time: 5m}
      - alertname: BulkmoverPauseAllowanceLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, partition: written}
            exp_annotations: {summary: The paused move of "written" aborts within an hour unless its destination can receive changes.}

  - interval: 1m
    input_series:
      - {series: 'bulkmover_last_move_failure_timestamp_seconds{cluster_id="a"}', values: 60x90}
      - {series: 'bulkmover_last_move_failure_timestamp_seconds{cluster_id="b"}', values: 0x90}
      - {series: 'bulkmover_last_cutover_timestamp_seconds{cluster_id="a"}', values: 60x90}
      - {series: 'bulkmover_last_cutover_duration_seconds{cluster_id="a"}', values: 2.5x90}
      - {series: 'bulkmover_last_cutover_timestamp_seconds{cluster_id="b"}', values: 60x90}
      - {series: 'bulkmover_last_cutover_duration_seconds{cluster_id="b"}', values: 0.02x90}
    alert_rule_test:
      - alertname: BulkmoverMoveFailed
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: a}
            exp_annotations: {summary: A move aborted in the last hour without being cancelled.}
      - {alertname: BulkmoverMoveFailed, eval_time: 70m}
      - alertname: BulkmoverCutoverSlow
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: a}
            exp_annotations: {summary: The latest cutover refused writes for more than 2 seconds.}
      - {alertname: BulkmoverCutoverSlow, eval_time: 70m}

  - interval: 1m
    input_series:
      - {series: 'bulkmover_damaged_tables{node="4"}', values: 1x20}
      - {series: 'bulkmover_damaged_tables{node="5"}', values: 0x10 1 0x9}
      - {series: 'bulkmover_restored_ranges_total{node="4"}', values: 0x20}
      - {series: 'bulkmover_restored_ranges_total{node="5"}', values: 0x11 1x9}
    alert_rule_test:
      - alertname: BulkmoverDamageNotRepaired
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, node: "4"}
            exp_annotations: {summary: Node 4 has had a damaged table for 10 minutes.}
      - alertname: BulkmoverDiskDamagedData
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, node: "5"}
            exp_annotations: {summary: Node 5 has replaced damaged data in the last hour.}

  - interval: 1m
    input_series:
      - {series: 'bulkmover_slow{node="4", reason="steal_time"}', values: 1x10 stale}
      - {series: 'bulkmover_slow{node="4", reason="log_sync"}', values: _x11 1x19}
      - {series: 'bulkmover_slow{node="5", reason="none"}', values: 0x14 stale _x4 0x10}
      - {series: 'bulkmover_slow{node="5", reason="network"}', values: _x15 1x4 stale}
    alert_rule_test:
      - alertname: BulkmoverNodeSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, node: "4"}
            exp_annotations: {summary: Node 4 is slower than its group's best; status names the reason.}

  - interval: 4m
    input_series:
      - {series: 'bulkmover_last_backup_timestamp_seconds{cluster_id="a", partition="old"}', values: 0x600}
      - {series: 'bulkmover_last_backup_timestamp_seconds{cluster_id="a", partition="daily"}', values: 0x359 86400x240}
    alert_rule_test:
      - {alertname: BulkmoverBackupOld, eval_time: 35h}
      - alertname: BulkmoverBackupOld
        eval_time: 37h
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: a, partition: old}
            exp_annotations: {summary: The latest backup of "old" is over 36 hours old.}

  - interval: 1m
    input_series:
      - {series: 'bulkmover_disk_free_bytes{node="4"}', values: 400000000000x20}
      - {series: 'bulkmover_disk_total_bytes{node="4"}', values: 3000000000000x20}
      - {series: 'bulkmover_disk_free_bytes{node="5"}', values: 500000000000x20}
      - {series: 'bulkmover_disk_total_bytes{node="5"}', values: 3000000000000x20}
      - {series: 'bulkmover_has_sync_marker{node="4"}', values: 1x20}
      - {series: 'bulkmover_has_sync_marker{node="5"}', values: 0x20}
      - {series: 'process_cpu_seconds_total{job="bulkmover", cluster_id="a", group="1", node="4"}', values: 0+420x25}
      - {series: 'bulkmover_cores{job="bulkmover", cluster_id="a", group="1", node="4"}', values: 8x25}
      - {series: 'process_cpu_seconds_total{job="bulkmover", cluster_id="a", group="2", node="7"}', values: 0+420x25}
      - {series: 'bulkmover_cores{job="bulkmover", cluster_id="a", group="2", node="7"}', values: 16x25}
    alert_rule_test:
      - alertname: BulkmoverDiskNearlyFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, node: "4"}
            exp_annotations: {summary: The disk of node 4 is over 85% full.}
      - alertname: BulkmoverNoSyncMarker
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, node: "5"}
            exp_annotations: {summary: "Node 5 has no sync marker, so each crash counts as a power loss."}
      - alertname: BulkmoverGroupHot
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: a, group: "1"}
            exp_annotations: {summary: A node of group 1 uses over 80% of its cores.}

  # The last spare of zone a joins a group after 5 minutes, and node 2 then leads the control group. Cluster "none" has
  # never had a spare.
  - interval: 1m
    input_series:
      - {series: 'bulkmover_available_spares{cluster_id="none", node="1"}', values: 0x40}
      - {series: 'bulkmover_registered_group_critical_zone{cluster_id="none", registered_group="1"}', values: 0x40}
      - {series: 'bulkmover_available_spares{cluster_id="a", node="1", spare_zone="a"}', values: 1x4 stale}
      - {series: 'bulkmover_available_spares{cluster_id="a", node="1", spare_zone="b"}', values: 1x4 stale}
      - {series: 'bulkmover_available_spares{cluster_id="a", node="2", spare_zone="b"}', values: _x5 1x35}
      - {series: 'bulkmover_registered_group_waits_for_spare{cluster_id="a", registered_group="1"}', values: 0x40}
      - {series: 'bulkmover_registered_group_waits_for_spare{cluster_id="a", registered_group="2"}', values: 0x19 1x20}
      - {series: 'bulkmover_registered_group_critical_zone{cluster_id="a", registered_group="2", critical_zone="b"}', values: 1x40}
    alert_rule_test:
      - {alertname: BulkmoverNoSpareLeft, eval_time: 19m}
      - alertname: BulkmoverNoSpareLeft
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: a, spare_zone: a}
            exp_annotations: {summary: No spare is left in zone a.}
      - alertname: BulkmoverNodeNotReplaced
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: a, registered_group: "2"}
            exp_annotations: {summary: No spare replaces a dead node of group 2; status gives the reason.}
      - alertname: BulkmoverZoneViolation
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: a, registered_group: "2", critical_zone: b}
            exp_annotations: {summary: Group 2 loses its majority if zone b fails.}
