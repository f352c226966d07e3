# Example Prometheus alert rules. They assume one scrape job per cluster, named waybill*.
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
