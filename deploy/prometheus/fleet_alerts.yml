# Alert rules for `tidewater fleet --http` and `tidewater resolver`, scraped as the jobs "fleet" and
# "resolver". Check changes with: promtool test rules fleet_alerts_test.yml
# What to do when one fires: docs/monitoring.md#the-fleets-alerts
groups:
  # The clients of a node that cannot be asked, as in a rolling upgrade, are silent although they may
  # be well. So while there is such a node, a session counts as missing only once its lease expires.
  - name: tidewater-fleet
    rules:
      - alert: TidewaterFleetNotBack
        expr: >
          sum without (state) (
            tidewater_fleet_instances{state="back"}
            or tidewater_fleet_instances{state="silent"} and ignoring (state) tidewater_fleet_nodes_unanswered > 0
          )
          / sum without (state) (tidewater_fleet_instances{state!="stopped"}) < 0.9
        for: 5m
        labels: {severity: critical}
        annotations:
          runbook: docs/monitoring.md#the-fleets-alerts
          summary: "Only {{ $value | humanizePercentage }} of the fleet's instances are back."
      - alert: TidewaterServiceEmpty
        expr: >
          sum without (state) (
            tidewater_fleet_service_instances{state="back"}
            or tidewater_fleet_service_instances{state="silent"} and ignoring (service, state) tidewater_fleet_nodes_unanswered > 0
          ) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          runbook: docs/monitoring.md#the-fleets-alerts
          summary: "{{ $labels.service }} has no live, listed instance."
      - alert: TidewaterServiceShort
        expr: >
          sum without (state) (
            tidewater_fleet_service_instances{state="back"}
            or tidewater_fleet_service_instances{state="silent"} and ignoring (service, state) tidewater_fleet_nodes_unanswered > 0
          )
          / sum without (state) (tidewater_fleet_service_instances{state!="stopped"}) > 0 < 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/monitoring.md#the-fleets-alerts
          summary: "Under half of the instances of {{ $labels.service }} are back."
      - alert: TidewaterElectionLeaderless
        expr: >
          max without (state) (
            tidewater_fleet_election_leaderless
            unless (tidewater_fleet_election_leaderless{state="silent"} and ignoring (election, state) tidewater_fleet_nodes_unanswered > 0)
          ) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          runbook: docs/runbook.md#a-stuck-lock
          summary: "{{ $labels.election }} has no live leader."
      - alert: TidewaterFleetUnknown
        expr: tidewater_fleet_current == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          runbook: docs/monitoring.md#the-fleets-alerts
          summary: "{{ $labels.instance }} cannot read the fleet's state, so no alert about services can fire."
      - alert: TidewaterWatcherDown
        expr: up{job=~"fleet|resolver"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          runbook: docs/monitoring.md#the-fleets-alerts
          summary: "The {{ $labels.job }} process at {{ $labels.instance }} cannot be scraped."
  - name: tidewater-resolver
    rules:
      - alert: TidewaterResolverStale
        expr: max without (prefix) (tidewater_resolver_age_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          runbook: docs/monitoring.md#the-fleets-alerts
          summary: "{{ $labels.instance }} cannot reach the store, and answers from old lists."
      - alert: TidewaterResolverNotAnswering
        expr: tidewater_resolver_answering == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          runbook: docs/monitoring.md#the-fleets-alerts
          summary: "{{ $labels.instance }} has no usable lists of {{ $labels.prefix }}, or may not read them."
      - alert: TidewaterResolverCannotSave
        expr: increase(tidewater_resolver_save_failures_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/monitoring.md#the-fleets-alerts
          summary: "{{ $labels.instance }} cannot save its lists, which it needs after a power cut."
