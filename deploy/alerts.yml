# Prometheus alert rules. docs/operations/monitoring.md has the scrape configuration, which must use the job name epochkv.
groups:
  - name: epochkv
    rules:
      - alert: EpochkvPartitionsUnavailable
        expr: max by (cluster) (epochkv_cluster_partitions - epochkv_cluster_serving_partitions) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Partitions are not serving.
          runbook: docs/operations/runbooks.md#epochkvpartitionsunavailable

      - alert: EpochkvNoControllerLeader
        expr: count by (cluster) (up{job="epochkv"}) unless count by (cluster) (epochkv_controller_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The controller has no leader, so no partition can fail over.
          runbook: docs/operations/runbooks.md#epochkvnocontrollerleader

      - alert: EpochkvWaitingForNode
        expr: max by (cluster) (epochkv_cluster_waiting_partitions) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Partitions wait for an absent node. Start it or, if it is gone for good, run `epochkv node remove ID --lost`.
          runbook: docs/operations/runbooks.md#epochkvwaitingfornode

      - alert: EpochkvWaitingForControllerMember
        expr: epochkv_controller_recovering == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            A restarted controller member waits for an absent one. Start that one or, if it is gone for good,
            run `epochkv controller remove ID --lost`.
          runbook: docs/operations/runbooks.md#epochkvwaitingforcontrollermember

      - alert: EpochkvStateHashMismatch
        expr: epochkv_mismatched_copies > 0
        labels: {severity: critical}
        annotations:
          summary: A copy differs from its owner at the same log index.
          runbook: docs/operations/runbooks.md#epochkvstatehashmismatch

      - alert: EpochkvOverQuota
        expr: epochkv_over_quota == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A node is over its quota, and its partitions reject growth.
          runbook: docs/operations/runbooks.md#epochkvoverquota

      - alert: EpochkvPartitionsDegraded
        expr: max by (cluster) (epochkv_cluster_degraded_partitions) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Partitions have only two current copies.
          runbook: docs/operations/runbooks.md#epochkvpartitionsdegraded

      - alert: EpochkvZoneImpaired
        expr: max by (cluster, cluster_zone) (epochkv_zone_state) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A zone is down or slow, and the other zones own its partitions.
          runbook: docs/operations/runbooks.md#epochkvzoneimpaired

      - alert: EpochkvCannotLoseZone
        expr: max by (cluster, subject) (epochkv_zone_loss_risk) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The cluster lacks the copies, memory, CPU time or controller members to lose a zone.
          runbook: docs/operations/runbooks.md#epochkvcannotlosezone

      - alert: EpochkvProcessDown
        expr: up{job="epochkv"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A process cannot be scraped.
          runbook: docs/operations/runbooks.md#epochkvprocessdown

      - alert: EpochkvNodesMissing
        expr: max by (cluster) (epochkv_cluster_nodes - epochkv_cluster_up_nodes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Registered nodes do not report to the controller.
          runbook: docs/operations/runbooks.md#epochkvnodesmissing

      - alert: EpochkvControllerMemberNotReady
        expr: epochkv_controller_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A controller member is recovering or knows no leader.
          runbook: docs/operations/runbooks.md#epochkvcontrollermembernotready

      - alert: EpochkvFrequentFailovers
        expr: sum by (cluster) (increase(epochkv_controller_failovers_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Partitions have kept failing over for 15 minutes.
          runbook: docs/operations/runbooks.md#epochkvfrequentfailovers

      - alert: EpochkvNodeSlow
        expr: max by (cluster) (max_over_time(epochkv_cluster_slow_nodes[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node is slower than its peers, and has handed over its partitions.
          runbook: docs/operations/runbooks.md#epochkvnodeslow

      - alert: EpochkvDiskStalled
        expr: epochkv_disk_stalled == 1 or epochkv_controller_pending_write_age_seconds > 2
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: A disk does not complete writes.
          runbook: docs/operations/runbooks.md#epochkvdiskstalled

      - alert: EpochkvSlowLogWrites
        expr: histogram_quantile(0.99, rate(epochkv_log_write_duration_seconds_bucket[5m])) > 0.032
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of a node's log writes is above 32 ms.
          runbook: docs/operations/runbooks.md#epochkvslowlogwrites

      - alert: EpochkvSlowRequests
        expr: histogram_quantile(0.99, rate(epochkv_request_duration_seconds_bucket[5m])) > 0.064
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of a node's requests is above 64 ms.
          runbook: docs/operations/runbooks.md#epochkvslowrequests

      - alert: EpochkvOverloaded
        expr: |
          rate(epochkv_responses_total{status="overloaded"}[2m])
          / ignoring (status) sum without (status) (rate(epochkv_responses_total[2m])) > 0.01
          or avg_over_time(epochkv_overloaded[2m]) >= 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node lacks CPU time, or rejects over 1% of its requests as overload.
          runbook: docs/operations/runbooks.md#epochkvoverloaded

      - alert: EpochkvLeasesEnding
        expr: sum by (cluster) (rate(epochkv_lease_expiries_total[5m]) + rate(epochkv_lease_revocations_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Leases keep expiring or being revoked.
          runbook: docs/operations/runbooks.md#epochkvleasesending

      - alert: EpochkvRenewalsLate
        expr: >-
          sum by (cluster) (rate(epochkv_lease_late_renewals_total[2m]))
          / sum by (cluster) (rate(epochkv_requests_total{operation="lease_renew"}[2m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of renewals arrive in the last quarter of the TTL.
          runbook: docs/operations/runbooks.md#epochkvrenewalslate

      - alert: EpochkvQuotaNearlyFull
        expr: epochkv_memory_quota_usage_ratio > 0.8 or epochkv_disk_quota_usage_ratio > 0.8 or epochkv_namespace_quota_usage_ratio > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A node has used over 80% of a quota.
          runbook: docs/operations/runbooks.md#epochkvquotanearlyfull

      - alert: EpochkvSnapshotsFailing
        expr: increase(epochkv_snapshot_failures_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node cannot write snapshots, so its log keeps growing.
          runbook: docs/operations/runbooks.md#epochkvsnapshotsfailing

      - alert: EpochkvDataDamaged
        expr: epochkv_damaged_at_start > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: A node found damaged files when it started.
          runbook: docs/operations/runbooks.md#epochkvdatadamaged

      - alert: EpochkvFileDescriptorsLow
        expr: process_open_fds{job="epochkv"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A process has used over 80% of its file descriptors.
          runbook: docs/operations/runbooks.md#epochkvfiledescriptorslow

      - alert: EpochkvCertificateExpiring
        expr: epochkv_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: A process's certificate expires within 14 days.
          runbook: docs/operations/runbooks.md#epochkvcertificateexpiring
