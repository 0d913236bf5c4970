# Input of `promtool test rules`: a cluster that is healthy for two hours, and then has every fault.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="joulefed",replica="a",partition="0"}', values: 1+0x120 0+0x120}
      - {series: 'joulefed_partition_owned{replica="b",partition="0"}', values: 1+0x240}
      - {series: 'joulefed_metadata_age_seconds{replica="b",partition="0"}', values: 1+0x120 60+60x120}
      - {series: joulefed_last_round_deadline_missed, values: 0+0x120 1+0x120}
      - {series: joulefed_paused, values: 0+0x240}
      - {series: joulefed_silent_farms, values: 0+0x120 3+0x120}
      - {series: 'joulefed_refused_updates_total{reason="invalid_update"}', values: 0+0x120 1+1x120}
      - {series: 'joulefed_commit_duration_seconds_bucket{le="0.1"}', values: 0+9x120 1080+0x120}
      - {series: 'joulefed_commit_duration_seconds_bucket{le="5"}', values: 0+9x240}
      - {series: 'joulefed_commit_duration_seconds_bucket{le="+Inf"}', values: 0+9x240}
      - {series: joulefed_disk_free_ratio, values: 0.5+0x120 0.1+0x120}
      - {series: joulefed_certificate_expiry_timestamp_seconds, values: 5191200+0x240}
      - {series: joulefed_gateway_certificate_expiry_timestamp_seconds, values: 5191200+0x240}
      - {series: 'joulefed_slow_replica{name="c",resource="cpu"}', values: _x120 1+0x120}
      - {series: 'joulefed_outdated_gateway{farm="f",gateway="g"}', values: _x120 1+0x120}
      - {series: 'joulefed_outlier_farm{farm="f",cause="loss"}', values: _x120 1+0x120}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 115m, exp_samples: []}
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 200m
        exp_samples: [{labels: "{}", value: 13}]
  - interval: 1m # Rounds publish one model, and from the 20th minute abandon another.
    input_series:
      - {series: joulefed_last_round_deadline_missed, values: 0+0x80}
      - {series: joulefed_paused, values: 0+0x80}
      - {series: 'joulefed_per_model_abandoned{name="default"}', values: 0+0x80}
      - {series: 'joulefed_per_model_abandoned{name="frost"}', values: 0+0x20 1+0x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 15m, exp_samples: []}
      - expr: count by (name) (ALERTS{alertname="JoulefedModelFailing",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{name="frost"}', value: 1}]
  - interval: 1m # The workers of a replica answer, although its disk or etcd member has failed.
    input_series:
      - {series: 'up{job="joulefed",replica="a",partition="0"}', values: 1+0x20}
      - {series: 'joulefed_replica_failing{replica="a",partition="0"}', values: 0+0x10 1+0x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="JoulefedReplicaDown"}', eval_time: 9m, exp_samples: []}
      - expr: count by (replica) (ALERTS{alertname="JoulefedReplicaDown",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{replica="a"}', value: 1}]
