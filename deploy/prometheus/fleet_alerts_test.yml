rule_files: [fleet_alerts.yml]
evaluation_interval: 15s
tests:
  - name: a blip that passes and a scale-down page nobody
    interval: 1m
    input_series:
      - {series: 'tidewater_fleet_instances{state="back"}', values: 100 0 100 30x20}
      - {series: 'tidewater_fleet_instances{state="silent"}', values: 0 100 0x20}
      - {series: 'tidewater_fleet_instances{state="stopped"}', values: 0 0 0 70x20}
      - {series: 'tidewater_fleet_service_instances{service="api", state="back"}', values: 100 0 100 30x20}
      - {series: 'tidewater_fleet_service_instances{service="api", state="stopped"}', values: 0 0 0 70x20}
      - {series: 'tidewater_fleet_election_leaderless{election="e"}', values: _ 1 stale}
      - {series: tidewater_fleet_current, values: 1 0 1x20}
      - {series: 'tidewater_resolver_age_seconds{prefix="/services/"}', values: 2 50 3x20}
      - {series: 'tidewater_resolver_answering{prefix="/services/"}', values: 0 1x20}
      - {series: tidewater_resolver_save_failures_total, values: 0 1x20}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[20m])
        eval_time: 20m
        exp_samples: []
  - name: clients of a node that cannot be asked, as in an upgrade, page nobody until they expire
    interval: 1m
    input_series:
      - {series: tidewater_fleet_nodes_unanswered, values: 2x20 0x20}
      - {series: 'tidewater_fleet_instances{state="back"}', values: 5x40}
      - {series: 'tidewater_fleet_instances{state="silent"}', values: 95x40}
      - {series: 'tidewater_fleet_service_instances{service="api", state="back"}', values: 5x40}
      - {series: 'tidewater_fleet_service_instances{service="api", state="silent"}', values: 90x40}
      - {series: 'tidewater_fleet_service_instances{service="fx", state="back"}', values: 0x40}
      - {series: 'tidewater_fleet_service_instances{service="fx", state="silent"}', values: 5x40}
      - {series: 'tidewater_fleet_service_instances{service="dead", state="back"}', values: 0x40}
      - {series: 'tidewater_fleet_service_instances{service="dead", state="silent"}', values: 0x40}
      - {series: 'tidewater_fleet_election_leaderless{election="e", state="silent"}', values: 1x40}
      - {series: 'tidewater_fleet_election_leaderless{election="v", state="vacant"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, service, election) (ALERTS)
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TidewaterServiceEmpty", service="dead"}', value: 1}
          - {labels: '{alertname="TidewaterElectionLeaderless", election="v"}', value: 1}
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{}', value: 6}]
  - name: each lasting trouble fires its own alert
    interval: 1m
    input_series:
      - {series: 'tidewater_fleet_instances{state="back"}', values: 80x20}
      - {series: 'tidewater_fleet_instances{state="lost"}', values: 20x20}
      - {series: 'tidewater_fleet_service_instances{service="fx", state="back"}', values: 0x20}
      - {series: 'tidewater_fleet_service_instances{service="fx", state="lost"}', values: 5x20}
      - {series: 'tidewater_fleet_service_instances{service="api", state="back"}', values: 5x20}
      - {series: 'tidewater_fleet_service_instances{service="api", state="lost"}', values: 15x20}
      - {series: 'tidewater_fleet_election_leaderless{election="e"}', values: 1x20}
      - {series: tidewater_fleet_current, values: 0x20}
      - {series: 'up{job="fleet"}', values: 0x20}
      - {series: 'tidewater_resolver_age_seconds{prefix="/services/"}', values: 0+60x20}
      - {series: 'tidewater_resolver_answering{prefix="/services/"}', values: 0x20}
      - {series: tidewater_resolver_save_failures_total, values: 0+2x20}
    promql_expr_test:
      - expr: count by (alertname, service) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TidewaterFleetNotBack"}', value: 1}
          - {labels: '{alertname="TidewaterServiceEmpty", service="fx"}', value: 1}
          - {labels: '{alertname="TidewaterServiceShort", service="api"}', value: 1}
          - {labels: '{alertname="TidewaterElectionLeaderless"}', value: 1}
          - {labels: '{alertname="TidewaterFleetUnknown"}', value: 1}
          - {labels: '{alertname="TidewaterWatcherDown"}', value: 1}
          - {labels: '{alertname="TidewaterResolverStale"}', value: 1}
          - {labels: '{alertname="TidewaterResolverNotAnswering"}', value: 1}
          - {labels: '{alertname="TidewaterResolverCannotSave"}', value: 1}
