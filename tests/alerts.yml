# For `promtool test rules`. One sender is well throughout. The other has every trouble, from the tenth minute on.
rule_files: [../deploy/prometheus/alerts.yml]
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="scree", instance="well"}', values: 1x60}
      - {series: 'scree_health{instance="well"}', values: 0x4 2 0x55}
      - {series: 'scree_finding{instance="well", reason="one_copy"}', values: 1x3 stale}
      - {series: 'scree_disjoint_paths{instance="well"}', values: 2x60}
      - {series: 'scree_lost_messages{instance="well"}', values: 0x60}
      - {series: 'scree_rolled_back_messages{instance="well"}', values: 0x60}
      - {series: 'scree_unsaved_lost_messages{instance="well"}', values: 0x60}
      - {series: 'scree_refused_readers{instance="well"}', values: 0x60}
      - {series: 'scree_reader_lag_seconds{instance="well", reader="scada"}', values: 0x4 12 1x55}
      - {series: 'scree_window_used_ratio{instance="well"}', values: 0.01x60}
      - {series: 'scree_wait_seconds_bucket{instance="well", le="0.1"}', values: 0+999x60}
      - {series: 'scree_wait_seconds_bucket{instance="well", le="0.5"}', values: 0+1000x60}
      - {series: 'scree_wait_seconds_bucket{instance="well", le="+Inf"}', values: 0+1000x60}
      - {series: 'scree_provider_down{instance="well", provider="Acme"}', values: 0x60}
      - {series: 'scree_provider_relays{instance="well", provider="Birch", state="degraded"}', values: 0x4 3 3 0x54}
      - {series: 'scree_exclusions_total{instance="well"}', values: 7x60}
      - {series: 'scree_suspected_relays{instance="well"}', values: 0x60}
      - {series: 'scree_suspected_sets{instance="well"}', values: 0x60}
      - {series: 'scree_disk_free_bytes{instance="well"}', values: 100000-1x60}
      - {series: 'scree_group_leader{instance="well"}', values: 1x60}
      - {series: 'scree_group_may_fail{instance="well"}', values: 1x4 0 0 1x54}
      - {series: 'scree_group_term{instance="well"}', values: 1x4 2 3 4x54}
      - {series: 'scree_member_awaited{instance="well", member="sender.1"}', values: 0x60}
      - {series: 'scree_member_lag_messages{instance="well", member="sender.1"}', values: 40x4 200000 40x55}

      - {series: 'up{job="scree", instance="ill"}', values: 1x9 0x50}
      - {series: 'scree_health{instance="ill"}', values: 0x9 2x50}
      - {series: 'scree_finding{instance="ill", reason="one_copy"}', values: _x10 1x50}
      - {series: 'scree_finding{instance="ill", reason="few_paths"}', values: _x34 1x26}
      - {series: 'scree_disjoint_paths{instance="ill"}', values: 8x9 2x50}
      - {series: 'scree_lost_messages{instance="ill"}', values: 0x9 7x50}
      - {series: 'scree_rolled_back_messages{instance="ill"}', values: 0x9 2x50}
      - {series: 'scree_unsaved_lost_messages{instance="ill"}', values: 0x9 2x50}
      - {series: 'scree_refused_readers{instance="ill"}', values: 0x9 1x50}
      - {series: 'scree_reader_lag_seconds{instance="ill", reader="scada"}', values: 0x9 60+60x50}
      - {series: 'scree_window_used_ratio{instance="ill"}', values: 0x9 0.8x50}
      - {series: 'scree_wait_seconds_bucket{instance="ill", le="0.1"}', values: 0x9 0+900x50}
      - {series: 'scree_wait_seconds_bucket{instance="ill", le="0.5"}', values: 0x9 0+1000x50}
      - {series: 'scree_wait_seconds_bucket{instance="ill", le="+Inf"}', values: 0x9 0+1000x50}
      - {series: 'scree_provider_down{instance="ill", provider="Acme"}', values: 0x9 1x50}
      - {series: 'scree_provider_relays{instance="ill", provider="Birch", state="degraded"}', values: 0x9 3x50}
      - {series: 'scree_exclusions_total{instance="ill"}', values: 0x9 1x50}
      - {series: 'scree_suspected_relays{instance="ill"}', values: 0x9 1x50}
      - {series: 'scree_suspected_sets{instance="unsure"}', values: 0x9 1x50}
      - {series: 'scree_disk_free_bytes{instance="ill"}', values: 100000x9 100000-1000x50}
      - {series: 'scree_group_leader{instance="ill"}', values: 1x60}
      - {series: 'scree_group_may_fail{instance="ill"}', values: 1x9 0x50}
      - {series: 'scree_group_term{instance="ill"}', values: 1x9 2+1x50}
      - {series: 'scree_member_awaited{instance="ill", member="sender.1"}', values: 0x9 1x50}
      - {series: 'scree_member_lag_messages{instance="ill", member="sender.1"}', values: 0x9 200000x50}

    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[9m])', eval_time: 9m, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="ScreeEndpointDown", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeStalledOrRefusing", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeWarning", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeGroupWaits", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeNoMemberMayFail", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeMemberLags", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeLeaderKeepsChanging", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeDataLost", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeRolledBack", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeUnsavedLost", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeReaderRefused", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeReaderLags", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeWindowFilling", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeSlow", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeFewPaths", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeProviderDown", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeProviderDegraded", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeRelaysExcluded", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeRelaysSuspected", instance="ill"}', value: 1}
          - {labels: '{alertname="ScreeRelaysSuspected", instance="unsure"}', value: 1}
          - {labels: '{alertname="ScreeDiskFilling", instance="ill"}', value: 1}
