# Example Prometheus rules for nodes that are scraped as the job "ration".
groups:
  - name: ration
    rules:
      - alert: RationShardWithoutLeader
        expr: max by (shard) (ration_replica_leading) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has no majority, so jobs on its days get 503."
      - alert: RationJobsUnavailable
        expr: |
          sum(rate(ration_http_request_seconds_count{route="PUT /v1/jobs/{id}", status=~"429|5.."}[5m]))
            / sum(rate(ration_http_request_seconds_count{route="PUT /v1/jobs/{id}"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of job requests meet overload or a missing majority."
      - alert: RationCatalogStale
        expr: ration_catalog_age_seconds > 300
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} would not hear of a revoked token."
      - alert: RationNodeDown
        expr: up{job="ration"} == 0 or ration_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."
      - alert: RationNodeLost
        expr: max(ration_nodes{state="lost"}) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The cluster has moved a silent node's share to the others. Repair or replace it."
      - alert: RationReplicaLagging
        expr: ration_replica_lag_entries > 1000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A replica of shard {{ $labels.shard }} is not keeping up."
      - alert: RationElections
        expr: max by (shard) (delta(ration_replica_term[15m])) > 5
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} keeps changing its leader. Check the network and the disks."
      - alert: RationBlocksMissing
        expr: ration_blocks_missing > 0 or ration_blocks_damaged > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot rebuild some copies of blocks."
