# A healthy cluster raises no alert, and a sick one raises each.
rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - {series: 'up{job="fanlight", instance="a"}', values: 1x40}
      - {series: 'up{job="fanlight", instance="b"}', values: 1x10 0 0 1x28} # a restart
      - {series: 'fanlight_reader{instance="a"}', values: 1x40}
      - {series: 'fanlight_ready{instance="b"}', values: 1x10 stale _ 0 1x27}
      - {series: 'fanlight_live_peers{instance="a"}', values: 1x10 0 0 1x28}
      - {series: 'fanlight_commit_delay_seconds_bucket{instance="a", stage="delivered", le="0.064"}', values: 0+1000x40}
      - {series: 'fanlight_commit_delay_seconds_bucket{instance="a", stage="delivered", le="+Inf"}', values: 0+1001x40}
      - {series: 'fanlight_slot_unconfirmed_bytes{instance="a"}', values: 1000000x40}
      - {series: 'fanlight_resets_total{instance="a", reason="initial"}', values: 0+1000x40}
      - {series: 'fanlight_resets_total{instance="a", reason="history"}', values: 0x40}
      - {series: 'fanlight_subscriptions{instance="a"}', values: 1000x40}
      - {series: 'process_open_fds{job="fanlight", instance="a"}', values: 100x40}
      - {series: 'process_max_fds{job="fanlight", instance="a"}', values: 1000x40}
      - {series: 'fanlight_certificate_expiry_timestamp_seconds{instance="a"}', values: 9000000x40}
      - {series: 'process_resident_memory_bytes{job="fanlight", instance="a"}', values: 15000000000x40}
      - {series: 'fanlight_memory_limit_bytes{job="fanlight", instance="a"}', values: 64000000000x40}
      - {series: 'fanlight_keys_trusted_seconds{instance="a"}', values: Inf Inf 260 Inf Inf Inf Inf Inf}
      - {series: 'fanlight_overdue_subscriptions{instance="a"}', values: 0x10 5000x2 0x26} # a storm
      - {series: 'fanlight_audit_lines_lost_total{instance="a"}', values: 0x40}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: []}
  - interval: 30s
    input_series:
      - {series: 'up{job="fanlight", instance="a"}', values: 1x40}
      - {series: 'up{job="fanlight", instance="b"}', values: 1x40}
      - {series: 'up{job="fanlight", instance="c"}', values: 0x40}
      - {series: 'fanlight_reader{instance="a"}', values: 0x40}
      - {series: 'fanlight_ready{instance="a"}', values: 0x40}
      - {series: 'fanlight_overloaded{instance="a"}', values: 1x40}
      - {series: 'fanlight_live_peers{instance="a"}', values: 0x40}
      - {series: 'fanlight_commit_delay_seconds_bucket{instance="a", stage="delivered", le="0.256"}', values: 0+900x40}
      - {series: 'fanlight_commit_delay_seconds_bucket{instance="a", stage="delivered", le="+Inf"}', values: 0+1000x40}
      - {series: 'fanlight_slot_unconfirmed_bytes{instance="a"}', values: 300000000x40}
      - {series: 'fanlight_slot_cap_used_ratio{instance="a"}', values: 0.6x40}
      - {series: 'fanlight_slot_uncapped{instance="a"}', values: 1x40}
      - {series: 'fanlight_log_backlogged{instance="a"}', values: 1x40}
      - {series: 'fanlight_resets_total{instance="a", reason="history"}', values: 0x30 1000x10}
      - {series: 'fanlight_subscriptions{instance="a"}', values: 1000x40}
      - {series: 'process_resident_memory_bytes{job="fanlight", instance="a"}', values: 8000000000x40}
      - {series: 'fanlight_memory_limit_bytes{job="fanlight", instance="a"}', values: 8589934592x40}
      - {series: 'fanlight_first_result_seconds_bucket{instance="a", le="2.048"}', values: 0+900x40}
      - {series: 'fanlight_first_result_seconds_bucket{instance="a", le="+Inf"}', values: 0+1000x40}
      - {series: 'fanlight_overdue_subscriptions{instance="b"}', values: 100x40}
      - {series: 'fanlight_keys_trusted_seconds{instance="a"}', values: 1300-30x40}
      - {series: 'fanlight_audit_log_failing{instance="a"}', values: 1x40}
      - {series: 'fanlight_audit_lines_lost_total{instance="b"}', values: 0x30 7x10}
      - {series: 'fanlight_window_bytes{instance="a"}', values: 800x40}
      - {series: 'fanlight_window_limit_bytes{instance="a"}', values: 1000x40}
      - {series: 'process_open_fds{job="fanlight", instance="a"}', values: 900x40}
      - {series: 'process_max_fds{job="fanlight", instance="a"}', values: 1000x40}
      - {series: 'fanlight_connections_closed_total{instance="a", cause="internal"}', values: 0x30 1x10}
      - {series: 'fanlight_reload_failed{instance="a", flag="tls-cert"}', values: 1x40}
      - {series: 'fanlight_certificate_expiry_timestamp_seconds{instance="a"}', values: 90000x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="FanlightNoReader"}', value: 1}
          - {labels: '{alertname="FanlightNodeDown"}', value: 1}
          - {labels: '{alertname="FanlightNodeBehind"}', value: 1}
          - {labels: '{alertname="FanlightNodeOverloaded"}', value: 1}
          - {labels: '{alertname="FanlightPeersLost"}', value: 1}
          - {labels: '{alertname="FanlightSlowDelivery"}', value: 1}
          - {labels: '{alertname="FanlightSlotGrowing"}', value: 1}
          - {labels: '{alertname="FanlightSlotNearCap"}', value: 1}
          - {labels: '{alertname="FanlightSlotUncapped"}', value: 1}
          - {labels: '{alertname="FanlightLogBacklogged"}', value: 1}
          - {labels: '{alertname="FanlightManyResets"}', value: 1}
          - {labels: '{alertname="FanlightMemoryHigh"}', value: 1}
          - {labels: '{alertname="FanlightWindowsNearLimit"}', value: 1}
          - {labels: '{alertname="FanlightNearlyFull"}', value: 1}
          - {labels: '{alertname="FanlightInternalErrors"}', value: 1}
          - {labels: '{alertname="FanlightReloadFailed"}', value: 1}
          - {labels: '{alertname="FanlightCertificateExpiring"}', value: 1}
          - {labels: '{alertname="FanlightSlowFirstResults"}', value: 2}
          - {labels: '{alertname="FanlightKeyServerDown"}', value: 1}
          - {labels: '{alertname="FanlightAuditLogFailing"}', value: 2}
  # All nodes leave discovery, as pods that are deleted do.
  - interval: 30s
    input_series:
      - {series: 'up{job="fanlight", instance="a"}', values: 1x4 stale}
      - {series: 'fanlight_reader{instance="a"}', values: 1x4 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="FanlightNoReader"}', value: 1}
