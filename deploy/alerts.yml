# Prometheus rules for scrape jobs whose names start with leasekv. docs/runbook.md has an entry for each alert.
# Every aggregation and join keeps the labels job and cluster, either of which can separate clusters.
# A range is at least 3m, so that it has two samples at Prometheus's default scrape interval of 1m.
groups:
  - name: leasekv
    rules:
      - record: instance:leasekv:site
        expr: max by (job, cluster, instance, site) (leasekv_info)
      # A keyspace is never deleted, so this series outlasts the nodes that have reported it.
      - record: keyspace:leasekv:known
        expr: >
          (group by (job, cluster, keyspace) (leasekv_keyspace_unavailable_ranges{keyspace!="global"})
          or group by (job, cluster, keyspace) (last_over_time(keyspace:leasekv:known[1d])))
          and on (job, cluster) up
      - record: instance:local_reads:rate3m
        expr: rate(leasekv_local_reads_total[3m]) + rate(leasekv_waited_reads_total[3m]) + rate(leasekv_site_reads_total[3m])
      - record: instance:non_local_reads:rate3m
        expr: rate(leasekv_remote_reads_total[3m]) + rate(leasekv_refused_reads_total[3m])
      - record: site:local_reads:ratio_rate3m
        expr: >
          sum by (job, cluster, site) (instance:local_reads:rate3m * on (job, cluster, instance) group_left (site) instance:leasekv:site)
          / sum by (job, cluster, site) ((instance:local_reads:rate3m + instance:non_local_reads:rate3m) * on (job, cluster, instance) group_left (site) instance:leasekv:site)
      - record: site_kind:command_duration_seconds:p99
        expr: >
          histogram_quantile(0.99, sum by (job, cluster, site, kind, le) (
            rate(leasekv_command_duration_seconds_bucket[3m]) * on (job, cluster, instance) group_left (site) instance:leasekv:site))
      - record: node_kind_peer:problem:max
        expr: max by (job, cluster, node, kind, peer) ((leasekv_problem == 1) * on (job, cluster, instance) group_left (node) max by (job, cluster, instance, node) (leasekv_info))

      - alert: LeasekvClusterDown
        expr: count by (job, cluster) (leasekv_unavailable_ranges > 0) > 0 unless count by (job, cluster) (max by (job, cluster, site) (leasekv_unavailable_ranges * on (job, cluster, instance) group_left (site) instance:leasekv:site) == 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Every site that answers refuses the commands of some ranges."
      - alert: LeasekvKeyspaceDown
        expr: >
          (keyspace:leasekv:known or group by (job, cluster, keyspace) (leasekv_keyspace_unavailable_ranges > 0))
          unless on (job, cluster, keyspace) (max by (job, cluster, keyspace, site) (
            leasekv_keyspace_unavailable_ranges * on (job, cluster, instance) group_left (site) instance:leasekv:site) == 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No site that answers serves all ranges of the keyspace {{ $labels.keyspace }}."
      - alert: LeasekvMajorityLost
        expr: node_kind_peer:problem:max{kind="majority_lost"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} cannot reach a majority of the voters, and refuses commands."
      - alert: LeasekvMajorityAtRisk
        expr: node_kind_peer:problem:max{kind="majority_at_risk"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "One more voter failure stops reads and writes at {{ $labels.node }}."
      - alert: LeasekvVoterReplaced
        expr: max by (job, cluster) (leasekv_replaced_sites) > 0
        labels: {severity: warning}
        annotations:
          summary: "Standbys have replaced {{ $value }} voter sites."
      - alert: LeasekvVoterMoveBlocked
        expr: max by (job, cluster) (leasekv_problem{kind="voter_move_blocked"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A voter role cannot move to or from a standby. leasekv status has the reason."
      - alert: LeasekvVoterUnreachable
        expr: node_kind_peer:problem:max{kind="voter_unreachable"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot reach the voter {{ $labels.peer }}."
      - alert: LeasekvNodeRemoved
        expr: node_kind_peer:problem:max{kind="removed"} == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has been removed from the cluster, and still runs."
      - alert: LeasekvNodeNotJoined
        expr: node_kind_peer:problem:max{kind="not_bootstrapped"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has not joined a cluster."
      - alert: LeasekvRoundTripTooLong
        expr: node_kind_peer:problem:max{kind="round_trip_too_long"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A round trip from {{ $labels.node }} to a voter exceeds a quarter of lease_period."
      - alert: LeasekvSlowLink
        expr: node_kind_peer:problem:max{kind="slow_link"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The round trip from {{ $labels.node }} to {{ or $labels.peer `every voter` }} is over 100 ms longer than usual."
      - alert: LeasekvSlowDisk
        expr: node_kind_peer:problem:max{kind="slow_disk"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is slow or stalled."
      - alert: LeasekvCapacityLow
        expr: node_kind_peer:problem:max{kind="capacity_low"} == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is running out of disk space, index memory or file descriptors."
      - alert: LeasekvCapacityExhausted
        expr: node_kind_peer:problem:max{kind="capacity_exhausted"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has no capacity for more data."
      - alert: LeasekvStoragePaused
        expr: node_kind_peer:problem:max{kind="storage_paused"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has stopped storing writes for lack of capacity."
      - alert: LeasekvOverloaded
        expr: node_kind_peer:problem:max{kind="overloaded"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is short of CPU, disk or network bandwidth."
      - alert: LeasekvNodeExcluded
        expr: max by (job, cluster, node, cause) (leasekv_exclusion_info * on (job, cluster, instance) group_left (node) max by (job, cluster, instance, node) (leasekv_info))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is excluded because it does not keep up with the writes. Cause: {{ $labels.cause }}."
      - alert: LeasekvPeerRefused
        expr: node_kind_peer:problem:max{kind="peer_refused"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} and {{ $labels.peer }} refuse each other. leasekv status gives the reason."
      - alert: LeasekvDuplicateNode
        expr: node_kind_peer:problem:max{kind="duplicate_node"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} reports that two processes run as one node, on its connection with {{ $labels.peer }}."
      - alert: LeasekvHalfOpenConnection
        expr: node_kind_peer:problem:max{kind="half_open_connection"} == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has replaced a half-open connection to {{ $labels.peer }}."
      - alert: LeasekvLookupFailed
        expr: node_kind_peer:problem:max{kind="lookup_failed"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot look up the host name of {{ $labels.peer }}."
      - alert: LeasekvUDPBlocked
        expr: node_kind_peer:problem:max{kind="udp_blocked"} == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The path from {{ $labels.node }} to {{ $labels.peer }} drops UDP."
      - alert: LeasekvTCPBlocked
        expr: node_kind_peer:problem:max{kind="tcp_blocked"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The path from {{ $labels.node }} to {{ $labels.peer }} drops TCP."
      - alert: LeasekvMTUBlackHole
        expr: node_kind_peer:problem:max{kind="mtu_black_hole"} == 1
        labels: {severity: warning}
        annotations:
          summary: "The path from {{ $labels.node }} to {{ $labels.peer }} drops large packets."
      - alert: LeasekvVersionMismatch
        expr: count by (job, cluster) (count by (job, cluster, version) (leasekv_info)) > 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The nodes run {{ $value }} releases."
      - alert: LeasekvCertificateMismatch
        expr: count by (job, cluster) (count by (job, cluster, ca_digest) (leasekv_info{ca_digest!=""})) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The nodes trust {{ $value }} different sets of CA certificates."
      - alert: LeasekvSettingsMismatch
        expr: count by (job, cluster) (count by (job, cluster, settings_digest) (leasekv_info{settings_digest!=""})) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The nodes have {{ $value }} different sets of settings and users."
      - alert: LeasekvUpgradeUnfinished
        expr: max by (job, cluster) (leasekv_problem{kind="upgrade_unfinished"}) == 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "Nodes run a release whose features are not turned on."
      - alert: LeasekvLeasePeriodUnconfirmed
        expr: max by (job, cluster) (leasekv_problem{kind="lease_period_unconfirmed"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A raised lease_period has not reached every node."
      - alert: LeasekvLogLinesDropped
        expr: increase(leasekv_dropped_log_lines_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops log lines, because their reader is blocked or gone."
      - alert: LeasekvConnectionsRejected
        expr: increase(leasekv_rejected_connections_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rejects clients at its connection limit."
      - alert: LeasekvNodeDown
        expr: up{job=~"leasekv.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it, or run leasekv node replace."
      - alert: LeasekvRangesWithoutLeader
        expr: leasekv_leaderless_ranges > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to {{ $value }} ranges: it is cut off, or they have no quorum."
      - alert: LeasekvElectionsRepeated
        # A failure and the return from it end within seconds.
        expr: increase(leasekv_elections_total[3m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps starting elections. Check the voters' CPUs, disks and links."
      - alert: LeasekvLeasesMissing
        expr: leasekv_leased_ranges < leasekv_ranges and leasekv_moving_ranges == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks leases, so it forwards or refuses reads."
      - alert: LeasekvLocalReadShareLow
        expr: site:local_reads:ratio_rate3m < 0.99
        for: 4m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} answers only {{ $value | humanizePercentage }} of its reads itself."
      - alert: LeasekvReadLatencyHigh
        expr: site_kind:command_duration_seconds:p99{kind="read"} > 0.005
        for: 4m
        labels: {severity: critical}
        annotations:
          summary: "Reads at site {{ $labels.site }} take {{ $value | humanizeDuration }} at p99."
      - alert: LeasekvWriteLatencyHigh
        expr: site_kind:command_duration_seconds:p99{kind="write"} > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Writes at site {{ $labels.site }} take {{ $value | humanizeDuration }} at p99."
      - alert: LeasekvSiteDelaysWrites
        # The median over the voters, because a voter that is cut off waits for every site.
        expr: quantile by (job, cluster, peer_site) (0.5, (leasekv_peer_blocking_seconds > 0) - leasekv_peer_round_trip_seconds) > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Writes wait {{ $value | humanizeDuration }} beyond the round trip for site {{ $labels.peer_site }}."
      - alert: LeasekvUncertainWrites
        expr: sum by (job, cluster) (increase(leasekv_uncertain_writes_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Clients were told that the outcome of {{ $value | humanize }} writes is unknown."
      - alert: LeasekvWritesRefused
        expr: sum by (job, cluster) (rate(leasekv_refused_writes_total[3m])) > 0.01 * sum by (job, cluster) (rate(leasekv_writes_total[3m]))
        for: 4m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize }} writes per second are refused."
      - alert: LeasekvFeedLagHigh
        expr: leasekv_feed_lag_seconds > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} receives or stores writes {{ $value | humanizeDuration }} late."
      - alert: LeasekvClockDisputed
        expr: (leasekv_clock_offset_seconds and leasekv_is_clock_disputed == 1) * on (job, cluster, instance) group_left (node, site) leasekv_info
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.node }} differs from the voters' by {{ $value | humanizeDuration }}. Its time source is wrong, or its paths are asymmetric."
      - alert: LeasekvClockUnbounded
        expr: leasekv_clock_bound_seconds < 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no clock bound, so its reads wait for writes in progress. Run leasekv status."
      - alert: LeasekvClockBoundHigh
        expr: leasekv_clock_bound_seconds > 0.0025
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The clock bound of {{ $labels.instance }} is {{ $value | humanizeDuration }}. A read may wait twice that."
      - alert: LeasekvClockPaused
        expr: increase(leasekv_clock_pauses_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The machine of {{ $labels.instance }} was suspended or paused. Its log says whether reads may have been stale."
      - alert: LeasekvClockStepped
        expr: increase(leasekv_clock_steps_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} has stepped."
      - alert: LeasekvRecoveryStalled
        expr: leasekv_recovering_ranges > 0 and delta(leasekv_recovering_ranges[5m]) >= 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot recover {{ $value }} ranges, and does not vote on them."
      - alert: LeasekvRangesBlocked
        expr: leasekv_blocked_ranges > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} ranges are blocked at {{ $labels.instance }}. leasekv status gives the cause, and leasekv recover the options."
      - alert: LeasekvHistoryConflict
        expr: leasekv_history_conflicts_total > 0 and leasekv_blocked_ranges > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has proof that acknowledged writes were lost, and has stopped. Run leasekv recover."
      - alert: LeasekvCopyDiverged
        expr: increase(leasekv_divergences_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A copy at {{ $labels.instance }} differed from the voters' and was fetched again. Check its disk and memory."
      - alert: LeasekvCertificateExpiring
        expr: >-
          (leasekv_client_port_certificate_expiry_timestamp_seconds > 0) - time() < 86400
          or (leasekv_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: LeasekvFaultInjectionEnabled
        expr: leasekv_is_fault_injection_enabled == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} runs with --emulate-wan, which is only for tests. Restart it without that flag."
