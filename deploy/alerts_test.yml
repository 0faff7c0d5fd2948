# Run with: promtool test rules deploy/alerts_test.yml
# Each test has series that must fire at minute 20, and similar or short-lived ones that must not.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'epochkv_cluster_partitions{cluster="bad"}', values: '16x30'}
      - {series: 'epochkv_cluster_serving_partitions{cluster="bad"}', values: '15x30'}
      - {series: 'epochkv_cluster_partitions{cluster="good"}', values: '16x30'}
      - {series: 'epochkv_cluster_serving_partitions{cluster="good"}', values: '16x19 15 16x9'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvPartitionsUnavailable", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{cluster="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'up{cluster="bad", job="epochkv"}', values: '1x30'}
      - {series: 'epochkv_controller_leader{cluster="bad"}', values: '0x30'}
      - {series: 'up{cluster="down", job="epochkv"}', values: '0x30'}
      - {series: 'up{cluster="good", job="epochkv"}', values: '1x30'}
      - {series: 'epochkv_controller_leader{cluster="good"}', values: '1x30'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvNoControllerLeader", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{cluster="bad"}', value: 1}
          - {labels: '{cluster="down"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_mismatched_copies{instance="bad"}', values: '0x19 1x10'}
      - {series: 'epochkv_mismatched_copies{instance="good"}', values: '1x10 0x19'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvStateHashMismatch", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_over_quota{instance="bad"}', values: '1x30'}
      - {series: 'epochkv_over_quota{instance="good"}', values: '0x30'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvOverQuota", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_cluster_degraded_partitions{cluster="bad"}', values: '2x30'}
      - {series: 'epochkv_cluster_degraded_partitions{cluster="good"}', values: '0x15 2x14'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvPartitionsDegraded", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{cluster="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_zone_state{cluster_zone="bad"}', values: '1x30'}
      - {series: 'epochkv_zone_state{cluster_zone="good"}', values: '0x19 2x10'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvZoneImpaired", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{cluster_zone="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_zone_loss_risk{cluster_zone="z1", subject="memory"}', values: '1x30'}
      - {series: 'epochkv_zone_loss_risk{cluster_zone="z1", subject="load"}', values: '0.5x30'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvCannotLoseZone", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{subject="memory"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'up{instance="bad", job="epochkv"}', values: '0x30'}
      - {series: 'up{instance="good", job="epochkv"}', values: '1x19 0x10'}
      - {series: 'up{job="other"}', values: '0x30'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvProcessDown", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad", job="epochkv"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_cluster_nodes{cluster="bad"}', values: '16x30'}
      - {series: 'epochkv_cluster_up_nodes{cluster="bad"}', values: '15x30'}
      - {series: 'epochkv_cluster_nodes{cluster="good"}', values: '16x30'}
      - {series: 'epochkv_cluster_up_nodes{cluster="good"}', values: '16x17 15x12'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvNodesMissing", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{cluster="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_controller_ready{instance="bad"}', values: '0x30'}
      - {series: 'epochkv_controller_ready{instance="good"}', values: '1x17 0x12'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvControllerMemberNotReady", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_controller_failovers_total{cluster="bad"}', values: '0+1x30'}
      - {series: 'epochkv_controller_failovers_total{cluster="good"}', values: '0x17 64x12'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvFrequentFailovers", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{cluster="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_cluster_slow_nodes{cluster="relapsing"}', values: '1x17 0 1x11'}
      - {series: 'epochkv_cluster_slow_nodes{cluster="recovered"}', values: '0x17 1 0x11'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvNodeSlow", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{cluster="relapsing"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_disk_stalled{instance="bad"}', values: '1x30'}
      - {series: 'epochkv_disk_stalled{instance="good"}', values: '0x30'}
      - {series: 'epochkv_controller_pending_write_age_seconds{instance="c1"}', values: '0+60x30'}
      - {series: 'epochkv_controller_pending_write_age_seconds{instance="c2"}', values: '0.1x30'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvDiskStalled", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}
          - {labels: '{instance="c1"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_log_write_duration_seconds_bucket{instance="bad", le="0.032"}', values: '0+90x30'}
      - {series: 'epochkv_log_write_duration_seconds_bucket{instance="bad", le="0.064"}', values: '0+100x30'}
      - {series: 'epochkv_log_write_duration_seconds_bucket{instance="bad", le="+Inf"}', values: '0+100x30'}
      - {series: 'epochkv_log_write_duration_seconds_bucket{instance="good", le="0.032"}', values: '0+100x30'}
      - {series: 'epochkv_log_write_duration_seconds_bucket{instance="good", le="0.064"}', values: '0+100x30'}
      - {series: 'epochkv_log_write_duration_seconds_bucket{instance="good", le="+Inf"}', values: '0+100x30'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvSlowLogWrites", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_request_duration_seconds_bucket{instance="bad", le="0.064"}', values: '0+90x30'}
      - {series: 'epochkv_request_duration_seconds_bucket{instance="bad", le="0.128"}', values: '0+100x30'}
      - {series: 'epochkv_request_duration_seconds_bucket{instance="bad", le="+Inf"}', values: '0+100x30'}
      - {series: 'epochkv_request_duration_seconds_bucket{instance="good", le="0.064"}', values: '0+100x30'}
      - {series: 'epochkv_request_duration_seconds_bucket{instance="good", le="0.128"}', values: '0+100x30'}
      - {series: 'epochkv_request_duration_seconds_bucket{instance="good", le="+Inf"}', values: '0+100x30'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvSlowRequests", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_responses_total{instance="bad", status="overloaded"}', values: '0+20x30'}
      - {series: 'epochkv_responses_total{instance="good", status="overloaded"}', values: '0+5x30'}
      - {series: 'epochkv_responses_total{instance="bad", status="ok"}', values: '0+1000x30'}
      - {series: 'epochkv_responses_total{instance="good", status="ok"}', values: '0+1000x30'}
      - {series: 'epochkv_overloaded{instance="starved"}', values: '1x30'}
      - {series: 'epochkv_overloaded{instance="good"}', values: '0x17 1 0x12'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvOverloaded", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="starved"}', value: 1}
          - {labels: '{instance="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_memory_quota_usage_ratio{instance="bad"}', values: '0.9x30'}
      - {series: 'epochkv_memory_quota_usage_ratio{instance="good"}', values: '0.7x30'}
      - {series: 'epochkv_disk_quota_usage_ratio{instance="disk"}', values: '0.9x30'}
      - {series: 'epochkv_namespace_quota_usage_ratio{instance="namespace"}', values: '0.9x30'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvQuotaNearlyFull", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}
          - {labels: '{instance="disk"}', value: 1}
          - {labels: '{instance="namespace"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_snapshot_failures_total{instance="bad"}', values: '0+60x30'}
      - {series: 'epochkv_snapshot_failures_total{instance="good"}', values: '0x15 1x14'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvSnapshotsFailing", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_damaged_at_start{instance="bad"}', values: '1x30'}
      - {series: 'epochkv_damaged_at_start{instance="good"}', values: '0x30'}
      - {series: 'process_start_time_seconds{instance="bad"}', values: '0x30'}
      - {series: 'process_start_time_seconds{instance="good"}', values: '0x30'}
      - {series: 'epochkv_damaged_at_start{instance="old"}', values: '1x30'}
      - {series: 'process_start_time_seconds{instance="old"}', values: '-7200x30'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvDataDamaged", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'process_open_fds{instance="bad", job="epochkv"}', values: '900x30'}
      - {series: 'process_open_fds{instance="good", job="epochkv"}', values: '700x30'}
      - {series: 'process_max_fds{instance="bad", job="epochkv"}', values: '1000x30'}
      - {series: 'process_max_fds{instance="good", job="epochkv"}', values: '1000x30'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvFileDescriptorsLow", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad", job="epochkv"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_certificate_expiry_timestamp_seconds{instance="bad"}', values: '86400x30'}
      - {series: 'epochkv_certificate_expiry_timestamp_seconds{instance="good"}', values: '2592000x30'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvCertificateExpiring", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_cluster_waiting_partitions{cluster="bad"}', values: '0x15 1x14'}
      - {series: 'epochkv_cluster_waiting_partitions{cluster="good"}', values: '0x19 1 0x9'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvWaitingForNode", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{cluster="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_controller_recovering{instance="bad"}', values: '0x15 1x14'}
      - {series: 'epochkv_controller_recovering{instance="good"}', values: '0x19 1 0x9'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvWaitingForControllerMember", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_lease_expiries_total{cluster="expiring"}', values: '0+1x30'}
      - {series: 'epochkv_lease_revocations_total{cluster="expiring"}', values: '0x30'}
      - {series: 'epochkv_lease_expiries_total{cluster="revoking"}', values: '0x30'}
      - {series: 'epochkv_lease_revocations_total{cluster="revoking"}', values: '0+1x30'}
      - {series: 'epochkv_lease_expiries_total{cluster="once"}', values: '0x16 50x13'}
      - {series: 'epochkv_lease_revocations_total{cluster="once"}', values: '0x30'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvLeasesEnding", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{cluster="expiring"}', value: 1}
          - {labels: '{cluster="revoking"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'epochkv_lease_late_renewals_total{cluster="bad"}', values: '0+20x30'}
      - {series: 'epochkv_requests_total{cluster="bad", operation="lease_renew"}', values: '0+1000x30'}
      - {series: 'epochkv_lease_late_renewals_total{cluster="good"}', values: '0+5x30'}
      - {series: 'epochkv_requests_total{cluster="good", operation="lease_renew"}', values: '0+1000x30'}
    promql_expr_test:
      - expr: count without (alertname, alertstate, severity) (ALERTS{alertname="EpochkvRenewalsLate", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{cluster="bad"}', value: 1}
