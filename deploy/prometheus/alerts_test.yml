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
              runbook: docs/runbook.md#a-flood
              summary: overloaded has been overloaded for longer than a restart storm lasts.
  - name: a node that keeps turning clients away alerts, however few files it has open
    interval: 1m
    input_series:
      - series: tidewater_connections_turned_away_total{job="tidewater", instance="storm"}
        values: 0 500x10
      - series: tidewater_connections_turned_away_total{job="tidewater", instance="full"}
        values: 0+100x10
      - series: tidewater_serving{job="tidewater", instance="storm"}
        values: 1x10
      - series: tidewater_serving{job="tidewater", instance="full"}
        values: 1x10
    alert_rule_test:
      - eval_time: 7m
        alertname: TidewaterDescriptorsShort
        exp_alerts:
          - exp_labels: {severity: warning, job: tidewater, instance: full}
            exp_annotations:
              runbook: docs/runbook.md
              summary: full turns clients away, or soon will. Raise its limit on open files or its memory, or add replicas.
  - name: one early compaction alerts, and so does a tenant that stays at its limit but not a burst
    interval: 1m
    input_series:
      - series: tidewater_history_cut_short_total{job="tidewater", instance="leader"}
        values: 0 0 1x12
      - series: tidewater_limit_hits_total{job="tidewater", instance="a", kind="user", tenant="burst", resource="writes"}
        values: 0 500x13
      - series: tidewater_limit_hits_total{job="tidewater", instance="a", kind="user", tenant="batch", resource="writes"}
        values: 0+500x14
      - series: tidewater_limit_used{job="tidewater", instance="a", kind="prefix", tenant="/batch/", resource="bytes"}
        values: 90x14
      - series: tidewater_limit_max{job="tidewater", instance="a", kind="prefix", tenant="/batch/", resource="bytes"}
        values: 100x14
    alert_rule_test:
      - eval_time: 12m
        alertname: TidewaterHistoryCutShort
        exp_alerts:
          - exp_labels: {severity: warning, job: tidewater}
            exp_annotations:
              runbook: docs/runbook.md#a-flood
              summary: Writes to tidewater have filled the history's budget ahead of its retention. Find the writer with tidewater top, and slow it with tidewater limit.
      - eval_time: 12m
        alertname: TidewaterTenantLimited
        exp_alerts:
          - exp_labels: {severity: warning, job: tidewater, kind: user, tenant: batch, resource: writes}
            exp_annotations:
              runbook: docs/capacity.md#tenants
              summary: The user batch keeps running into its limit on writes.
      - eval_time: 12m
        alertname: TidewaterTenantNearLimit
        exp_alerts:
          - exp_labels: {severity: warning, job: tidewater, kind: prefix, tenant: /batch/, resource: bytes}
            exp_annotations:
              runbook: docs/capacity.md#tenants
              summary: The prefix /batch/ uses over 85% of its bytes.
  - name: one dropped audit record is reported
    interval: 1m
    input_series:
      - series: tidewater_audit_records_dropped_total{instance="n1", kind="denials"}
        values: 0 0 1 1
      - series: tidewater_audit_records_dropped_total{instance="n1", kind="admin"}
        values: 0 0 0 0
    alert_rule_test:
      - eval_time: 3m
        alertname: TidewaterAuditRecordsDropped
        exp_alerts:
          - exp_labels: {severity: warning, instance: n1, kind: denials}
            exp_annotations:
              runbook: docs/security.md#audit
              summary: n1 has dropped audit records of denials. The stream says whose, or the log why.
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
              runbook: docs/runbook.md#a-wait-after-a-power-cut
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
              runbook: docs/runbook.md
              summary: No running node of wiped has all of the history, so watches and lock waiters may hang. Start every member, or compact.
  - name: a renewed certificate, one bad handshake and a finished upgrade page nobody
    interval: 1m
    input_series:
      - series: tidewater_certificate_expiry_timestamp_seconds{instance="renewed", flag="cert-file"}
        values: 86400x5 31536000x20
      - series: tidewater_certificate_expiry_timestamp_seconds{instance="old", flag="cert-file"}
        values: 86400x25
      - series: tidewater_client_handshakes_failed_total{instance="once"}
        values: 0x5 1x20
      - series: tidewater_client_handshakes_failed_total{instance="often"}
        values: 0+5x25
      - series: tidewater_peer_handshakes_failed_total{instance="often"}
        values: 0+5x25
      - series: tidewater_build_info{job="mixed", instance="a", version="1", format="2"}
        values: 1x250
      - series: tidewater_build_info{job="mixed", instance="b", version="2", format="2"}
        values: 1x250
      - series: tidewater_build_info{job="upgraded", instance="a", version="1", format="2"}
        values: 1x30
      - series: tidewater_build_info{job="upgraded", instance="b", version="2", format="2"}
        values: 1x250
    alert_rule_test:
      - eval_time: 20m
        alertname: TidewaterCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: old, flag: cert-file}
            exp_annotations:
              runbook: docs/security.md#tls-flags
              summary: The --cert-file of old expires within 14 days. Replace the file in place.
      - eval_time: 20m
        alertname: TidewaterClientHandshakesFailing
        exp_alerts:
          - exp_labels: {severity: warning, instance: often}
            exp_annotations:
              runbook: docs/security.md#tls-flags
              summary: Clients keep failing their TLS handshakes with often. Its log says who and why.
      - eval_time: 20m
        alertname: TidewaterPeerHandshakesFailing
        exp_alerts:
          - exp_labels: {severity: warning, instance: often}
            exp_annotations:
              runbook: docs/security.md#tls-flags
              summary: A peer keeps failing to connect to often. Its log says who and why.
      - eval_time: 245m
        alertname: TidewaterVersionsMixed
        exp_alerts:
          - exp_labels: {severity: warning, job: mixed}
            exp_annotations:
              runbook: docs/upgrading.md
              summary: The nodes of mixed run different versions. Finish the upgrade.
  - name: a backup is stale only if no node has heard of a recent one
    interval: 1m
    input_series:
      - series: tidewater_backup_timestamp_seconds{job="none", instance="a"}
        values: 0x30
      - series: tidewater_backup_timestamp_seconds{job="moved", instance="a"}
        values: 60x30
      - series: tidewater_backup_timestamp_seconds{job="moved", instance="b"}
        values: 0+60x30
      - series: tidewater_backup_timestamp_seconds{job="restarted", instance="a"}
        values: 0+60x5 0x25
    alert_rule_test:
      - eval_time: 20m
        alertname: TidewaterBackupStale
        exp_alerts:
          - exp_labels: {severity: warning, job: restarted}
            exp_annotations:
              runbook: docs/backup.md#monitor-it
              summary: The continuous backup of restarted has fallen behind. See the log of `tidewater backup --follow`.
  - name: a backup is missing if no node has heard of one
    interval: 1m
    input_series:
      - series: tidewater_backup_timestamp_seconds{job="never", instance="a"}
        values: 0x70
      - series: tidewater_backup_timestamp_seconds{job="working", instance="a"}
        values: 0x70
      - series: tidewater_backup_timestamp_seconds{job="working", instance="b"}
        values: 0+60x70
    alert_rule_test:
      - eval_time: 30m
        alertname: TidewaterBackupMissing
      - eval_time: 65m
        alertname: TidewaterBackupMissing
        exp_alerts:
          - exp_labels: {severity: warning, job: never}
            exp_annotations:
              runbook: docs/backup.md#monitor-it
              summary: No continuous backup of never has worked in the last week. Run `tidewater backup --follow`, or see its log.
  - name: a node that stays stopped alerts although it tries again, and one brief stop does not
    interval: 1m
    input_series:
      - series: tidewater_stopped{job="tidewater", instance="brief"}
        values: 0x10 1 0x10
      - series: tidewater_stopped{job="tidewater", instance="sick"}
        values: 1x10 0 1x10
    alert_rule_test:
      - eval_time: 18m
        alertname: TidewaterNodeStopped
        exp_alerts:
          - exp_labels: {severity: warning, job: tidewater, instance: sick}
            exp_annotations:
              runbook: docs/runbook.md
              summary: sick or its network is much worse than the others, so it sends its clients elsewhere.
