# Prometheus alert rules. Check changes with: promtool test rules alerts_test.yml
# What to do when one fires: docs/runbook.md
groups:
  - name: tidewater
    rules:
      - alert: TidewaterNodeDown
        expr: up{job=~".*tidewater.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          runbook: docs/runbook.md#a-wait-after-a-power-cut
          summary: "{{ $labels.instance }} cannot be scraped."
      - alert: TidewaterNoLeader
        expr: etcd_server_has_leader{job=~".*(tidewater|etcd).*"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          runbook: docs/runbook.md#a-wait-after-a-power-cut
          summary: "{{ $labels.instance }} has no leader. It is cut off, or a majority is down."
      - alert: TidewaterNotServing
        expr: tidewater_serving == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/runbook.md#a-wait-after-a-power-cut
          summary: "{{ $labels.instance }} is catching up, cut off or diverged, and takes no writes or sessions."
      - alert: TidewaterNodeStopped
        # A node that loses packets tries again now and then.
        expr: avg_over_time(tidewater_stopped[10m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/runbook.md
          summary: "{{ $labels.instance }} or its network is much worse than the others, so it sends its clients elsewhere."
      - alert: TidewaterFrequentElections
        expr: increase(etcd_server_leader_changes_seen_total{job=~".*(tidewater|etcd).*"}[15m]) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          runbook: docs/runbook.md#a-leadership-that-flapped
          summary: "{{ $labels.instance }} keeps seeing new leaders. Check the network and the disks."
      - alert: TidewaterSlowDisk
        expr: histogram_quantile(0.99, rate(etcd_disk_wal_fsync_duration_seconds_bucket{job=~".*(tidewater|etcd).*"}[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/runbook.md
          summary: "Syncing the log on {{ $labels.instance }} takes over 50 ms. Writes and renewals wait for it."
      - alert: TidewaterDiskFull
        expr: tidewater_disk_full == 1
        labels: {severity: critical}
        annotations:
          runbook: docs/operations.md#a-full-disk
          summary: "{{ $labels.instance }} refuses writes until its disk has room."
      - alert: TidewaterReadOnly
        expr: tidewater_read_only == 1
        for: 15m
        labels: {severity: critical}
        annotations:
          runbook: docs/migrating.md#read-only-mode
          summary: "{{ $labels.instance }} is in read-only mode: it refuses writes, and no lease ends."
      - alert: TidewaterHistoryMissing
        expr: tidewater_history_backfilling == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook: docs/runbook.md
          summary: "{{ $labels.instance }} still lacks part of the history, and watches that need it wait. Replace no other node yet."
      - alert: TidewaterHistoryMissingEverywhere
        expr: min by (job) (tidewater_history_backfilling) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/runbook.md
          summary: "No running node of {{ $labels.job }} has all of the history, so watches and lock waiters may hang. Start every member, or compact."
      - alert: TidewaterQuotaNearlyFull
        expr: etcd_mvcc_db_total_size_in_bytes{job=~".*(tidewater|etcd).*"} / etcd_server_quota_backend_bytes > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/runbook.md#a-flood
          summary: "Live data on {{ $labels.instance }} is over 85% of --quota-backend-bytes."
      - alert: TidewaterHistoryCutShort
        expr: sum by (job) (increase(tidewater_history_cut_short_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          runbook: docs/runbook.md#a-flood
          summary: "Writes to {{ $labels.job }} have filled the history's budget ahead of its retention. Find the writer with tidewater top, and slow it with tidewater limit."
      - alert: TidewaterTenantNearLimit
        expr: max by (job, kind, tenant, resource) (tidewater_limit_used{resource!="writes"} / (tidewater_limit_max > 0)) > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/capacity.md#tenants
          summary: "The {{ $labels.kind }} {{ $labels.tenant }} uses over 85% of its {{ $labels.resource }}."
      - alert: TidewaterTenantLimited
        expr: sum by (job, kind, tenant, resource) (rate(tidewater_limit_hits_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/capacity.md#tenants
          summary: "The {{ $labels.kind }} {{ $labels.tenant }} keeps running into its limit on {{ $labels.resource }}."
      - alert: TidewaterRenewalsSlow
        expr: tidewater_renewal_delay_seconds > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/runbook.md#a-leadership-that-flapped
          summary: "Renewals through {{ $labels.instance }} take over a second, so short sessions are at risk."
      - alert: TidewaterExpiryLate
        expr: tidewater_expiry_lag_seconds > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          runbook: docs/runbook.md#a-stuck-lock
          summary: "Leases are expiring late, so dead holders keep their locks. A node is lagging or leaders keep changing."
      - alert: TidewaterWatchesLagging
        expr: tidewater_watch_lag_seconds > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/runbook.md#a-lagging-watcher
          summary: "Events take over a second to leave {{ $labels.instance }}. A client is not reading, or the node needs more cores or replicas."
      - alert: TidewaterCatchUpBacklog
        expr: tidewater_catch_up_backlog > 1000
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/runbook.md#a-lagging-watcher
          summary: "Over 1,000 reads of history have been waiting on {{ $labels.instance }}."
      - alert: TidewaterRefusing
        expr: rate(tidewater_refusals_total[2m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/runbook.md#a-flood
          summary: "{{ $labels.instance }} has been overloaded for longer than a restart storm lasts."
      - alert: TidewaterDescriptorsShort
        # A node keeps files back for itself, so under a small limit it is full well below 80%.
        expr: >-
          (process_open_fds / process_max_fds > 0.8 or rate(tidewater_connections_turned_away_total[3m]) > 0)
          and on (job, instance) tidewater_serving
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/runbook.md
          summary: "{{ $labels.instance }} turns clients away, or soon will. Raise its limit on open files or its memory, or add replicas."
      - alert: TidewaterCertificateExpiring
        expr: tidewater_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/security.md#tls-flags
          summary: "The --{{ $labels.flag }} of {{ $labels.instance }} expires within 14 days. Replace the file in place."
      - alert: TidewaterClientHandshakesFailing
        expr: rate(tidewater_client_handshakes_failed_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/security.md#tls-flags
          summary: "Clients keep failing their TLS handshakes with {{ $labels.instance }}. Its log says who and why."
      - alert: TidewaterPeerHandshakesFailing
        expr: rate(tidewater_peer_handshakes_failed_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/security.md#tls-flags
          summary: "A peer keeps failing to connect to {{ $labels.instance }}. Its log says who and why."
      - alert: TidewaterAuditRecordsDropped
        expr: increase(tidewater_audit_records_dropped_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          runbook: docs/security.md#audit
          summary: "{{ $labels.instance }} has dropped audit records of {{ $labels.kind }}. The stream says whose, or the log why."
      # Only the node that the uploader calls has the time, and forgets it at a restart. So the rule
      # looks at every node, and a week back. It is silent for a cluster with no continuous backup.
      - alert: TidewaterBackupStale
        expr: time() - (max by (job) (max_over_time(tidewater_backup_timestamp_seconds[7d])) > 0) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/backup.md#monitor-it
          summary: "The continuous backup of {{ $labels.job }} has fallen behind. See the log of `tidewater backup --follow`."
      # Remove this rule if you take no continuous backup.
      - alert: TidewaterBackupMissing
        expr: max by (job) (max_over_time(tidewater_backup_timestamp_seconds[7d])) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          runbook: docs/backup.md#monitor-it
          summary: "No continuous backup of {{ $labels.job }} has worked in the last week. Run `tidewater backup --follow`, or see its log."
      - alert: TidewaterVersionsMixed
        expr: count by (job) (count by (job, version, format) (tidewater_build_info)) > 1
        for: 4h
        labels: {severity: warning}
        annotations:
          runbook: docs/upgrading.md
          summary: "The nodes of {{ $labels.job }} run different versions. Finish the upgrade."
