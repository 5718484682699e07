# Prometheus rules for bulkmover. The scrape job must be named bulkmover.
# docs/monitoring.md has a runbook entry for each alert. Test: promtool test rules alerts_test.yml
groups:
  - name: bulkmover
    rules:
      - record: group:bulkmover_request_duration_seconds:p99
        expr: histogram_quantile(0.99, sum by (cluster_id, group, kind, le) (rate(bulkmover_request_duration_seconds_bucket[2m]))) > 0

      - alert: BulkmoverNodeDown
        expr: up{job="bulkmover"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer scrapes."}

      # A group whose nodes are all down has no series of its own, so the control leader reports every group. While
      # there is no control leader, its list of the last day stands in for that report.
      - alert: BulkmoverGroupHasNoLeader
        expr: |
          max by (cluster_id, group) (
            bulkmover_raft_is_leader or label_replace(
              bulkmover_registered_group_has_leader
                or on (cluster_id) 0 * last_over_time(bulkmover_registered_group_has_leader[1d]),
              "group", "$1", "registered_group", "(.*)")
          ) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Group {{ $labels.group }} has no leader and serves no request."}

      - alert: BulkmoverFrequentElections
        # A start without a leader can raise the term to the Unix time in milliseconds. Beside such a step, only the
        # number of changes between scrapes is known.
        expr: >-
          10 < max by (cluster_id, group) (bulkmover_raft_term) - max by (cluster_id, group) (bulkmover_raft_term offset 15m) < 100000
          or max by (cluster_id, group) (changes(bulkmover_raft_term[15m])) > 10
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} had more than 10 elections in 15 minutes."}

      - alert: BulkmoverReplicaNotCurrent
        expr: sum by (cluster_id, group) (bulkmover_group_members{health!="current"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} has had a member down or lagging for 30 minutes."}

      - alert: BulkmoverNodeNotReplaced
        expr: max by (cluster_id, registered_group) (bulkmover_registered_group_waits_for_spare) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "No spare replaces a dead node of group {{ $labels.registered_group }}; status gives the reason."}

      # It fires for the zones that have had a spare in the last week.
      - alert: BulkmoverNoSpareLeft
        expr: |
          (max by (cluster_id, spare_zone) (max_over_time(bulkmover_available_spares[7d])) > 0
            unless on (cluster_id, spare_zone) bulkmover_available_spares > 0)
            and on (cluster_id) bulkmover_available_spares
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "No spare is left{{ with $labels.spare_zone }} in zone {{ . }}{{ end }}."}

      - alert: BulkmoverZoneViolation
        expr: max by (cluster_id, registered_group, critical_zone) (bulkmover_registered_group_critical_zone) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.registered_group }} loses its majority if zone {{ $labels.critical_zone }} fails."}

      - alert: BulkmoverNodeSlow
        # The reason can change while a node stays slow, and one short recovery does not end the alert.
        expr: avg_over_time((sum without (reason) (bulkmover_slow))[15m:30s]) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} is slower than its group's best; status names the reason."}

      - alert: BulkmoverDamageNotRepaired
        expr: bulkmover_damaged_tables > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "Node {{ $labels.node }} has had a damaged table for 10 minutes."}

      - alert: BulkmoverDiskDamagedData
        expr: increase(bulkmover_restored_ranges_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} has replaced damaged data in the last hour."}

      - alert: BulkmoverDiskLow
        expr: bulkmover_disk_available_bytes < 1e9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} has under 1 GB of disk space beyond its margin and reservations."}

      - alert: BulkmoverDiskNearlyFull
        expr: bulkmover_disk_free_bytes / bulkmover_disk_total_bytes < 0.15
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The disk of node {{ $labels.node }} is over 85% full."}

      - alert: BulkmoverNoSyncMarker
        expr: bulkmover_has_sync_marker == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} has no sync marker, so each crash counts as a power loss."}

      - alert: BulkmoverGroupHot
        expr: |
          max by (cluster_id, group) (rate(process_cpu_seconds_total{job="bulkmover"}[5m]) / bulkmover_cores) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A node of group {{ $labels.group }} uses over 80% of its cores."}

      - alert: BulkmoverRequestsFailing
        expr: |
          sum by (cluster_id, group) (rate(bulkmover_requests_total{method=~"KV/.*", result=~"overloaded|unavailable|unknown"}[5m]))
            / sum by (cluster_id, group) (rate(bulkmover_requests_total{method=~"KV/.*"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "More than 1% of the requests to group {{ $labels.group }} fail."}

      # The baseline is the lower quartile of a day, which a move of up to 18 hours does not raise.
      - alert: BulkmoverMoveSlowsForeground
        expr: |
          group:bulkmover_request_duration_seconds:p99 > 2 * quantile_over_time(0.25, group:bulkmover_request_duration_seconds:p99[1d])
            and on (cluster_id, group) sum by (cluster_id, group) (rate(bulkmover_received_bytes_total{purpose="move"}[2m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} is receiving a move, and its {{ $labels.kind }} p99 is over twice its baseline."}

      - alert: BulkmoverMoveStalled
        expr: |
          max by (cluster_id, partition) (bulkmover_move_bytes_per_second and ignoring (state) bulkmover_move_state{state="copying"}) == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The move of {{ printf \"%q\" $labels.partition }} has copied nothing for 15 minutes."}

      - alert: BulkmoverMoveNotConverging
        expr: max by (cluster_id, partition) (bulkmover_move_state{state=~"catching_up|cutover"})
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The move of {{ printf \"%q\" $labels.partition }} has been catching up for 30 minutes."}

      - alert: BulkmoverPauseAllowanceLow
        expr: |
          max by (cluster_id, partition) (bulkmover_move_pause_allowance_seconds > 0 and ignoring (state) bulkmover_move_state{state="paused"}) < 3600
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The paused move of {{ printf \"%q\" $labels.partition }} aborts within an hour unless its destination can receive changes."}

      - alert: BulkmoverMoveFailed
        expr: time() - max by (cluster_id) (bulkmover_last_move_failure_timestamp_seconds > 0) < 3600
        labels: {severity: warning}
        annotations: {summary: "A move aborted in the last hour without being cancelled."}

      - alert: BulkmoverCutoverSlow
        expr: |
          max by (cluster_id) (bulkmover_last_cutover_duration_seconds > 2 and time() - bulkmover_last_cutover_timestamp_seconds < 3600)
        labels: {severity: warning}
        annotations: {summary: "The latest cutover refused writes for more than 2 seconds."}

      - alert: BulkmoverBackupOld
        expr: time() - max by (cluster_id, partition) (bulkmover_last_backup_timestamp_seconds) > 36 * 3600
        labels: {severity: warning}
        annotations: {summary: "The latest backup of {{ printf \"%q\" $labels.partition }} is over 36 hours old."}

      - alert: BulkmoverCertificateExpiring
        expr: (bulkmover_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of node {{ $labels.node }}, or its CA, expires within 14 days."}
