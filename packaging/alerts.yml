# Example Prometheus alert rules. They assume one scrape job per cluster, named waybill*.
# docs/alerts.md has the response to each alert.
groups:
  - name: waybill
    rules:
      - alert: WaybillNodeDown
        expr: up{job=~"waybill.*"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} does not answer.'

      - alert: WaybillNoPrimary
        expr: sum by (job, replica_set) (waybill_member_state{state="primary"}) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.replica_set }} has no primary; `waybill cluster status` says what it waits for.'

      # The series of a set whose members are all down vanish, so the next two rules use other nodes'.
      - alert: WaybillShardUnavailable
        expr: min by (job, replica_set) (waybill_shard_available) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.replica_set }} is down, has no primary or has lost its data; run `waybill cluster status`.'

      - alert: WaybillConfigUnavailable
        expr: >
          count by (job) (up{job=~"waybill.*"})
          unless on (job) waybill_member_state{replica_set="config", state="primary"} == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: 'No config member of {{ $labels.job }} reports that it is the primary.'

      - alert: WaybillCatalogLost
        expr: min by (job) (waybill_catalog_available) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: 'The catalog of {{ $labels.job }} is empty or outdated; run `waybill cluster status`.'

      - alert: WaybillMemberDead
        expr: max by (job) (waybill_dead_members) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: 'A member of {{ $labels.job }} is dead and has not been replaced; run `waybill cluster status`.'

      - alert: WaybillRangesLost
        expr: waybill_lost_collections > 0
        labels: { severity: critical }
        annotations:
          summary: 'The shard of {{ $labels.instance }} refuses requests for lost ranges; run `waybill restore --shard` or `waybill cluster accept-loss --ranges`.'

      - alert: WaybillTransactionDecisionLost
        expr: waybill_lost_transaction_decisions > 0
        labels: { severity: critical }
        annotations:
          summary: 'A transaction locks documents on {{ $labels.instance }} until `resolveTransaction` ends it.'

      - alert: WaybillUniqueKeyDuplicated
        expr: waybill_global_index_duplicates > (waybill_global_index_duplicates offset 1d or 0 * waybill_global_index_duplicates)
        labels: { severity: warning }
        annotations:
          summary: 'After a loss, {{ $labels.instance }} has documents that repeat a unique key; `verifyGlobalIndex` lists them.'

      - alert: WaybillShardStalled
        expr: max by (job, shard, kind) (waybill_shard_stalled) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.shard }} answers no {{ $labels.kind }} of some router in time.'

      - alert: WaybillRouterIsolated
        expr: waybill_router_isolated == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} reaches no shard.'

      - alert: WaybillDataDamaged
        expr: max_over_time(waybill_member_damaged[15m]) == 1
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} found damaged data; check its disk, also if it has repaired itself.'

      - alert: WaybillWritesDiscarded
        expr: waybill_discarded_entry_files > 0
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} held writes that a recovery gave up; `waybill cluster status` names their files.'

      - alert: WaybillCertificateExpiring
        expr: min by (job) (waybill_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: critical }
        annotations:
          summary: 'A certificate of {{ $labels.job }} expires within 30 days; rotate the credentials.'

      - alert: WaybillClockWrong
        expr: waybill_clock_error_seconds != 0 or waybill_clock_confirmed == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'The wall clock of {{ $labels.instance }} disagrees with those of its peers.'

      - alert: WaybillNoRedundancy
        expr: sum by (job, replica_set) (waybill_member_state{state=~"primary|follower"}) < 3
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: 'One more failure stops {{ $labels.replica_set }}.'

      - alert: WaybillFollowerLagging
        expr: waybill_member_lag_seconds > 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} lags and refuses follower reads.'

      - alert: WaybillFrequentElections
        expr: increase(waybill_elections_total[15m]) > 3
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} keeps winning elections; check its disk and network.'

      - alert: WaybillSlowLogSync
        expr: histogram_quantile(0.99, rate(waybill_log_sync_seconds_bucket[5m])) > 0.025
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: 'The p99 of log syncs on {{ $labels.instance }} exceeds 25 ms.'

      - alert: WaybillDiskFull
        expr: waybill_storage_disk_full == 1
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} has too little disk space for writes that add data.'

      - alert: WaybillDiskExhausted
        expr: max by (job, instance) (waybill_storage_waiting_for_space) == 1
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} has used up its ballast and cannot write; free space on its disk.'

      - alert: WaybillDiskLow
        expr: waybill_storage_free_bytes < 2 * waybill_storage_reserve_bytes
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} has less than twice the free space at which it refuses inserts.'

      - alert: WaybillDiskFilling
        expr: predict_linear(waybill_storage_free_bytes[6h], 86400) < waybill_storage_reserve_bytes
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: 'The disk of {{ $labels.instance }} will be full within a day.'

      - alert: WaybillHistoryShort
        expr: waybill_log_window_seconds < waybill_log_retention_seconds / 2 and increase(waybill_log_early_trims_total[15m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: 'The log of {{ $labels.instance }} holds less than half of log_retention_ms, so streams and the archiver survive only short outages; raise log_window_bytes or enlarge the disk.'

      - alert: WaybillCompactionBehind
        expr: waybill_storage_pending_compaction_bytes > 1e9 and deriv(waybill_storage_pending_compaction_bytes[1h]) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: 'The compaction backlog of {{ $labels.instance }} keeps growing; its disk is too slow.'

      - alert: WaybillWritesWaitForCompaction
        expr: min_over_time(waybill_storage_level0_files[10m]) >= 15
        labels: { severity: critical }
        annotations:
          summary: 'Write-backs of {{ $labels.instance }} wait for compactions; its disk is too slow or full.'

      # A queue that never drains adds no sample to the histogram of the next rule.
      - alert: WaybillDiskReadsQueued
        expr: min_over_time(waybill_storage_pending_reads[5m]) > 64
        labels: { severity: warning }
        annotations:
          summary: 'More than 64 reads on {{ $labels.instance }} keep waiting for the disk.'

      - alert: WaybillSlowDiskReads
        expr: histogram_quantile(0.99, rate(waybill_storage_read_seconds_bucket[5m])) > 0.01
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: 'Reads on {{ $labels.instance }} queue for the disk; their p99 exceeds 10 ms.'

      - alert: WaybillSlowCommands
        expr: >
          histogram_quantile(0.99, sum by (job, command, le)
          (rate(waybill_command_duration_seconds_bucket{command=~"find|insert|update"}[5m]))) > 0.025
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: 'The p99 of {{ $labels.command }} exceeds 25 ms.'

      - alert: WaybillOverloaded
        expr: rate(waybill_overload_refusals_total[5m]) > 0 or rate(waybill_shard_overload_refusals_total[5m]) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} refuses requests because of overload.'

      - alert: WaybillShardSheds
        expr: sum by (job, shard) (rate(waybill_shed_commands_total[1m])) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.shard }} receives more requests than it can serve; see overload.md.'

      # The metric restarts at 0 with its process, so this uses its earlier samples too.
      - alert: WaybillNoRecentBackup
        expr: time() - max(max_over_time(waybill_last_backup_timestamp_seconds[2d])) > 30 * 3600
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: 'The cluster has no backup of the last 30 hours; run `waybill backup`, and read the log of waybill-backup.service.'

      # These need `waybill archive --metrics-address`. WaybillNodeDown reports a stopped archiver.
      - alert: WaybillArchiveBehind
        expr: timestamp(waybill_archive_complete_timestamp_seconds) - waybill_archive_complete_timestamp_seconds > 10
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: 'The archive lacks more than 10 s of the changes of {{ $labels.replica_set }}.'

      - alert: WaybillArchiveGap
        expr: time() - waybill_archive_gap_timestamp_seconds < 86400
        labels: { severity: critical }
        annotations:
          summary: 'The archive of {{ $labels.replica_set }} has a gap; take a new backup.'
