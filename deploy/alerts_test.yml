# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'leasekv_info{instance="a", site="london"}', values: 1x40}
      - {series: 'leasekv_local_reads_total{instance="a"}', values: 0+900x40}
      - {series: 'leasekv_waited_reads_total{instance="a"}', values: 0x40}
      - {series: 'leasekv_site_reads_total{instance="a"}', values: 0x40}
      - {series: 'leasekv_refused_reads_total{instance="a"}', values: 0x40}
      - {series: 'leasekv_remote_reads_total{instance="a"}', values: 0x20 100+100x19}
      - {series: 'leasekv_command_duration_seconds_bucket{instance="a", kind="read", le="0.005"}', values: 0+900x40}
      - {series: 'leasekv_command_duration_seconds_bucket{instance="a", kind="read", le="0.1"}', values: 0+900x20 19000+1000x19}
      - {series: 'leasekv_command_duration_seconds_bucket{instance="a", kind="read", le="+Inf"}', values: 0+900x20 19000+1000x19}
    alert_rule_test:
      - {eval_time: 5m, alertname: LeasekvLocalReadShareLow, exp_alerts: []}
      - {eval_time: 5m, alertname: LeasekvReadLatencyHigh, exp_alerts: []}
      - eval_time: 10m
        alertname: LeasekvLocalReadShareLow
        exp_alerts:
          - exp_labels: {severity: critical, site: london}
            exp_annotations: {summary: Site london answers only 90% of its reads itself.}
      - eval_time: 10m
        alertname: LeasekvReadLatencyHigh
        exp_alerts:
          - exp_labels: {severity: critical, site: london, kind: read}
            exp_annotations: {summary: Reads at site london take 90.5ms at p99.}
  - interval: 1m
    input_series:
      - {series: 'leasekv_info{instance="a", node="sydney-0", site="sydney"}', values: 1x10}
      - {series: 'leasekv_clock_offset_seconds{instance="a"}', values: 0.0004x4 -0.035x5}
      - {series: 'leasekv_is_clock_disputed{instance="a"}', values: 0x4 1x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: LeasekvClockDisputed, exp_alerts: []}
      - eval_time: 7m
        alertname: LeasekvClockDisputed
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, node: sydney-0, site: sydney}
            exp_annotations:
              summary: The clock of sydney-0 differs from the voters' by -35ms. Its time source is wrong, or its paths are asymmetric.
  - interval: 1m
    input_series:
      - {series: 'leasekv_is_fault_injection_enabled{instance="a"}', values: 0x2}
      - {series: 'leasekv_is_fault_injection_enabled{instance="b"}', values: 1x2}
    alert_rule_test:
      - eval_time: 1m
        alertname: LeasekvFaultInjectionEnabled
        exp_alerts:
          - exp_labels: {severity: critical, instance: b}
            exp_annotations:
              summary: b runs with --emulate-wan, which is only for tests. Restart it without that flag.
  - interval: 1m
    input_series:
      - {series: 'leasekv_blocked_ranges{instance="a"}', values: 0x1 7x2 0x2}
      - {series: 'leasekv_history_conflicts_total{instance="a"}', values: 0x1 7x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: LeasekvRangesBlocked
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: 7 ranges are blocked at a. leasekv status gives the cause, and leasekv recover the options.
      - eval_time: 2m
        alertname: LeasekvHistoryConflict
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: a has proof that acknowledged writes were lost, and has stopped. Run leasekv recover.
      - {eval_time: 6m, alertname: LeasekvHistoryConflict, exp_alerts: []}
  - name: the alerts fire at the default scrape interval
    interval: 1m
    input_series:
      - {series: 'up{job="leasekv", instance="c"}', values: 0x400}
      - {series: 'leasekv_info{instance="a", node="a-0", site="a", version="1", ca_digest="1", settings_digest="1"}', values: 1x400}
      - {series: 'leasekv_info{instance="b", node="b-0", site="b", version="2", ca_digest="2", settings_digest="2"}', values: 1x400}
      - {series: 'leasekv_local_reads_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_waited_reads_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_site_reads_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_remote_reads_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_refused_reads_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_writes_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_refused_writes_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_uncertain_writes_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_elections_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_clock_pauses_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_clock_steps_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_history_conflicts_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_divergences_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_dropped_log_lines_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_rejected_connections_total{instance="a"}', values: 0+1x400}
      - {series: 'leasekv_unavailable_ranges{instance="a"}', values: 1x400}
      - {series: 'leasekv_leaderless_ranges{instance="a"}', values: 1x400}
      - {series: 'leasekv_leased_ranges{instance="a"}', values: 0x400}
      - {series: 'leasekv_ranges{instance="a"}', values: 1x400}
      - {series: 'leasekv_moving_ranges{instance="a"}', values: 0x400}
      - {series: 'leasekv_recovering_ranges{instance="a"}', values: 1x400}
      - {series: 'leasekv_blocked_ranges{instance="a"}', values: 1x400}
      - {series: 'leasekv_feed_lag_seconds{instance="a"}', values: 2x400}
      - {series: 'leasekv_clock_offset_seconds{instance="a"}', values: 1x400}
      - {series: 'leasekv_is_clock_disputed{instance="a"}', values: 1x400}
      - {series: 'leasekv_clock_bound_seconds{instance="a"}', values: 1x400}
      - {series: 'leasekv_certificate_expiry_timestamp_seconds{instance="a"}', values: 86400x400}
      - {series: 'leasekv_is_fault_injection_enabled{instance="a"}', values: 1x400}
      - {series: 'leasekv_clock_bound_seconds{instance="b"}', values: -1x400}
      - {series: 'leasekv_peer_blocking_seconds{instance="a", peer_site="b"}', values: 1x400}
      - {series: 'leasekv_peer_round_trip_seconds{instance="a", peer_site="b"}', values: 0x400}
      - {series: 'leasekv_command_duration_seconds_bucket{instance="a", kind="read", le="4"}', values: 0x400}
      - {series: 'leasekv_command_duration_seconds_bucket{instance="a", kind="read", le="+Inf"}', values: 0+1x400}
      - {series: 'leasekv_command_duration_seconds_bucket{instance="a", kind="write", le="4"}', values: 0x400}
      - {series: 'leasekv_command_duration_seconds_bucket{instance="a", kind="write", le="+Inf"}', values: 0+1x400}
      - {series: 'leasekv_problem{instance="a", kind="majority_lost"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="majority_at_risk"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="voter_unreachable"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="removed"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="not_bootstrapped"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="round_trip_too_long"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="slow_link"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="slow_disk"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="overloaded"}', values: 1x400}
      - {series: 'leasekv_exclusion_info{instance="a", cause="network"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="peer_refused"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="duplicate_node"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="half_open_connection"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="lookup_failed"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="udp_blocked"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="tcp_blocked"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="mtu_black_hole"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="capacity_low"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="capacity_exhausted"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="storage_paused"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="upgrade_unfinished"}', values: 1x400}
      - {series: 'leasekv_problem{instance="a", kind="lease_period_unconfirmed"}', values: 1x400}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 390m
        exp_samples: [{value: 50}]
  - interval: 1m
    input_series:
      - {series: 'leasekv_client_port_certificate_expiry_timestamp_seconds{instance="a"}', values: 86700x10}
      - {series: 'leasekv_client_port_certificate_expiry_timestamp_seconds{instance="b"}', values: 0x10}
      - {series: 'leasekv_certificate_expiry_timestamp_seconds{instance="a"}', values: 63072000x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: LeasekvCertificateExpiring, exp_alerts: []}
      - eval_time: 6m
        alertname: LeasekvCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: The certificate of a expires in 23h 59m 0s.}
  - interval: 1m
    input_series:
      - {series: 'leasekv_replaced_sites{instance="a"}', values: 0 2x3}
      - {series: 'leasekv_problem{instance="a", kind="voter_move_blocked"}', values: 0 1x3}
    alert_rule_test:
      - {eval_time: 0m, alertname: LeasekvVoterReplaced, exp_alerts: []}
      - {eval_time: 2m, alertname: LeasekvVoterMoveBlocked, exp_alerts: []}
      - eval_time: 1m
        alertname: LeasekvVoterReplaced
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: Standbys have replaced 2 voter sites.}
      - eval_time: 4m
        alertname: LeasekvVoterMoveBlocked
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: A voter role cannot move to or from a standby. leasekv status has the reason.}
  - name: a job or a cluster label separates clusters with the same site and instance names
    interval: 1m
    input_series:
      - {series: 'leasekv_info{job="leasekv", instance="a", node="a-0", site="a", version="1", ca_digest="1", settings_digest="1"}', values: 1x400}
      - {series: 'leasekv_info{job="leasekv-staging", instance="a", node="a-0", site="a", version="2", ca_digest="2", settings_digest="2"}', values: 1x400}
      - {series: 'leasekv_info{job="leasekv", cluster="test", instance="a", node="a-0", site="a", version="3", ca_digest="3", settings_digest="3"}', values: 1x400}
      - {series: 'leasekv_unavailable_ranges{job="leasekv", instance="a"}', values: 1x400}
      - {series: 'leasekv_unavailable_ranges{job="leasekv-staging", instance="a"}', values: 0x400}
      - {series: 'leasekv_unavailable_ranges{job="leasekv", cluster="test", instance="a"}', values: 0x400}
      - {series: 'leasekv_writes_total{job="leasekv", instance="a"}', values: 0+1000x400}
      - {series: 'leasekv_writes_total{job="leasekv", cluster="test", instance="a"}', values: 0+1x400}
      - {series: 'leasekv_refused_writes_total{job="leasekv", cluster="test", instance="a"}', values: 0+1x400}
      - {series: 'leasekv_problem{job="leasekv-staging", instance="a", kind="slow_disk"}', values: 1x400}
      - {series: 'up{job="leasekv-staging", instance="b"}', values: 0x400}
    promql_expr_test:
      - expr: count by (alertname, job, cluster) (ALERTS{alertstate="firing"})
        eval_time: 390m
        exp_samples:
          - {labels: '{alertname="LeasekvClusterDown", job="leasekv"}', value: 1}
          - {labels: '{alertname="LeasekvWritesRefused", job="leasekv", cluster="test"}', value: 1}
          - {labels: '{alertname="LeasekvSlowDisk", job="leasekv-staging"}', value: 1}
          - {labels: '{alertname="LeasekvNodeDown", job="leasekv-staging"}', value: 1}
  - name: a keyspace is down if its nodes refuse it, and for as long as none of them answers
    interval: 1m
    input_series:
      - {series: 'up{job="leasekv", instance="a"}', values: 1x40}
      - {series: 'leasekv_info{job="leasekv", instance="a", node="a-0", site="a"}', values: 1x40}
      - {series: 'leasekv_info{job="leasekv", instance="b", node="b-0", site="b"}', values: 1x19 stale}
      - {series: 'leasekv_keyspace_unavailable_ranges{job="leasekv", instance="a", keyspace="global"}', values: 0x40}
      - {series: 'leasekv_keyspace_unavailable_ranges{job="leasekv", instance="b", keyspace="global"}', values: 0x19 stale}
      - {series: 'leasekv_keyspace_unavailable_ranges{job="leasekv", instance="b", keyspace="eu"}', values: 0x9 16x9 stale}
    alert_rule_test:
      - {eval_time: 9m, alertname: LeasekvKeyspaceDown}
      - eval_time: 15m
        alertname: LeasekvKeyspaceDown
        exp_alerts: &keyspace_down
          - exp_labels: {severity: critical, job: leasekv, keyspace: eu}
            exp_annotations: {summary: No site that answers serves all ranges of the keyspace eu.}
      - {eval_time: 40m, alertname: LeasekvKeyspaceDown, exp_alerts: *keyspace_down}
