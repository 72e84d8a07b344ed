rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a restart storm pages nobody, and a lasting overload does
    interval: 1m
    input_series:
      - series: tidewater_refusals_total{job="tidewater", instance="storm"}
        values: 0 50000 50000x10
      - series: tidewater_refusals_total{job="tidewater", instance="overloaded"}
        values: 0+50000x12
    alert_rule_test:
      - eval_time: 8m
        alertname: TidewaterRefusing
        exp_alerts:
          - exp_labels: {severity: warning, job: tidewater, instance: overloaded}
            exp_annotations:
              summary: overloaded has been overloaded for longer than a restart storm lasts.
  - name: an election pages nobody, and a lost majority does
    interval: 15s
    input_series:
      - series: etcd_server_has_leader{job="tidewater", instance="elected"}
        values: 1 1 0 1 1
      - series: etcd_server_has_leader{job="tidewater", instance="alone"}
        values: 1 0 0 0 0
    alert_rule_test:
      - eval_time: 45s
        alertname: TidewaterNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, job: tidewater, instance: alone}
            exp_annotations:
              summary: alone has no leader. It is cut off, or a majority is down.
  - name: a new node that fetches history pages nobody, and history that all nodes lack does
    interval: 1m
    input_series:
      - series: tidewater_history_backfilling{job="growing", instance="old"}
        values: 0x5
      - series: tidewater_history_backfilling{job="growing", instance="new"}
        values: 1x5
      - series: tidewater_history_backfilling{job="wiped", instance="a"}
        values: 1x5
      - series: tidewater_history_backfilling{job="wiped", instance="b"}
        values: 1x5
    alert_rule_test:
      - eval_time: 3m
        alertname: TidewaterHistoryMissing
      - eval_time: 3m
        alertname: TidewaterHistoryMissingEverywhere
        exp_alerts:
          - exp_labels: {severity: critical, job: wiped}
            exp_annotations:
              summary: No running node of wiped has all of the history, so watches and lock waiters may hang. Start every member, or compact.
