# Example alerts for Prometheus, for one cluster that is scraped as the job "fanlight".
# docs/operations/runbook.md has a section for each.
groups:
  - name: fanlight
    rules:
      - alert: FanlightNoReader
        expr: absent(fanlight_reader == 1) # also if all nodes have left discovery
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No node reads the database's log, so all results are stale and the slot grows."}
      - alert: FanlightNodeDown
        expr: up{job="fanlight"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: FanlightNodeBehind
        expr: avg_over_time(fanlight_ready[2m]) < 0.9
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is often more than 2 seconds behind the database."}
      - alert: FanlightNodeOverloaded
        expr: avg_over_time(fanlight_overloaded[5m]) > 0.1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} often delivers more than 2 seconds late."}
      - alert: FanlightPeersLost
        expr: fanlight_live_peers < scalar(sum(up{job="fanlight"})) - 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is out of touch with a node that is running."}
      - alert: FanlightSlowDelivery
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(fanlight_commit_delay_seconds_bucket{stage="delivered"}[5m]))) > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The p99 of the delay on {{ $labels.instance }} is above 250 ms."}
      - alert: FanlightSlowFirstResults
        expr: histogram_quantile(0.95, sum by (instance, le) (rate(fanlight_first_result_seconds_bucket[5m]))) > 2 or fanlight_overdue_subscriptions > 10
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Many subscriptions on {{ $labels.instance }} wait more than 2 seconds for their first result."}
      - alert: FanlightSlotGrowing
        expr: max(fanlight_slot_unconfirmed_bytes) > 256 * 2^20
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The database keeps more than 256 MiB of log that the cluster has read."}
      - alert: FanlightSlotNearCap
        expr: max(fanlight_slot_cap_used_ratio) >= 0.5
        labels: {severity: page}
        annotations: {summary: "The slot keeps half of max_slot_wal_keep_size. Past all of it, every table is copied again."}
      - alert: FanlightSlotUncapped
        expr: max(fanlight_slot_uncapped) == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "max_slot_wal_keep_size is unlimited, so the slot could fill the database's disk."}
      - alert: FanlightLogBacklogged
        expr: fanlight_log_backlogged == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The disk or the tables of {{ $labels.instance }} do not keep up with the log."}
      - alert: FanlightManyResets
        expr: sum(increase(fanlight_resets_total{reason=~"history|mismatch"}[10m])) > 0.05 * sum(fanlight_subscriptions) + 10
        labels: {severity: ticket}
        annotations: {summary: "More than 5% of subscriptions could not resume, and got whole results."}
      - alert: FanlightMemoryHigh
        expr: process_resident_memory_bytes / fanlight_memory_limit_bytes > 0.9
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} uses more than 90% of its memory."}
      - alert: FanlightWindowsNearLimit
        expr: fanlight_window_bytes / fanlight_window_limit_bytes > 0.7
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The windows on {{ $labels.instance }} are close to where it refuses subscriptions."}
      - alert: FanlightNearlyFull
        expr: process_open_fds{job="fanlight"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has more than 80% of the connections that it can take."}
      - alert: FanlightInternalErrors
        expr: increase(fanlight_connections_closed_total{cause="internal"}[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} found a fault in itself, and ended a connection."}
      - alert: FanlightKeyServerDown
        expr: fanlight_keys_trusted_seconds < +Inf
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot fetch a JWKS, and stops signing its users in after {{ $value | humanizeDuration }}."}
      - alert: FanlightAuditLogFailing
        expr: fanlight_audit_log_failing == 1 or increase(fanlight_audit_lines_lost_total[10m]) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot write its audit log, or has lost lines of it."}
      - alert: FanlightReloadFailed
        expr: fanlight_reload_failed{flag!="jwks-url"} == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot use the new content of --{{ $labels.flag }}, and would not start with it."}
      - alert: FanlightCertificateExpiring
        expr: fanlight_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within a week."}
