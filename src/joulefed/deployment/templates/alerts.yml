# Prometheus alert rules. docs/how-to/respond-to-alerts.md has one section per alert.
# The durations suit a round period of 15 minutes.
groups:
  - name: joulefed
    rules:
      - alert: JoulefedPartitionUnowned
        expr: >-
          count by (partition) (up{job="joulefed"})
          unless on (partition) (joulefed_partition_owned == 1 and joulefed_metadata_age_seconds < 10)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Partition {{ $labels.partition }} has no owner, so its farms get no answers."
      - alert: JoulefedReplicaDown
        expr: min by (replica) (up{job="joulefed"}) == 0 or max by (replica) (joulefed_replica_failing) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Replica {{ $labels.replica }} is down, waits at its start gate, or cannot store data."
      - alert: JoulefedReplicaSlow
        expr: max by (name, resource) (joulefed_slow_replica) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.name }} has a slow {{ $labels.resource }}, so the others do its work."
      - alert: JoulefedMetadataStale
        expr: max by (replica) (joulefed_metadata_age_seconds) > 10
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Replica {{ $labels.replica }} cannot reach a majority."
      - alert: JoulefedRoundsFailing
        expr: max(joulefed_last_round_deadline_missed) == 1 and max(joulefed_paused) == 0
        for: 40m
        labels: {severity: warning}
        annotations:
          summary: "Every round for 40 minutes was abandoned or late."
      - alert: JoulefedModelFailing
        expr: >-
          max by (name) (joulefed_per_model_abandoned) == 1
          and on () max(joulefed_last_round_deadline_missed) == 0 and on () max(joulefed_paused) == 0
        for: 40m
        labels: {severity: warning}
        annotations:
          summary: "For 40 minutes, rounds have published other models but abandoned {{ $labels.name }}."
      - alert: JoulefedFarmsSilent
        expr: sum(joulefed_silent_farms) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} farms send no check-ins."
      - alert: JoulefedInvalidUpdates
        expr: sum(increase(joulefed_refused_updates_total{reason="invalid_update"}[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A gateway sends malformed or unclipped updates."
      - alert: JoulefedCommitsSlow
        expr: >-
          histogram_quantile(0.99, sum by (replica, le) (rate(joulefed_commit_duration_seconds_bucket[30m]))) > 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Commits of replica {{ $labels.replica }} take over a second."
      - alert: JoulefedDiskLow
        expr: min by (replica) (joulefed_disk_free_ratio) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of replica {{ $labels.replica }} is under 15% free."
      - alert: JoulefedCertificateExpiring
        expr: min by (replica) (joulefed_certificate_expiry_timestamp_seconds) - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of replica {{ $labels.replica }} expires within 60 days."
      - alert: JoulefedGatewayCertificateExpiring
        expr: min(joulefed_gateway_certificate_expiry_timestamp_seconds) - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A gateway uses a certificate that expires within 60 days."
      - alert: JoulefedGatewayOutdated
        expr: max by (farm, gateway) (joulefed_outdated_gateway) == 1
        labels: {severity: warning}
        annotations:
          summary: >-
            Gateway {{ $labels.gateway }} of farm {{ $labels.farm }} is refused, because it runs
            a release before 0.4.0.
      - alert: JoulefedFarmStandsOut
        expr: max by (farm, cause) (joulefed_outlier_farm) == 1
        labels: {severity: warning}
        annotations:
          summary: "Farm {{ $labels.farm }} stands out by its {{ $labels.cause }}, and may be harming the model."
