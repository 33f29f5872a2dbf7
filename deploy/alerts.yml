# Prometheus rules for one cluster, whose nodes are scraped as the job "ration".
# docs/operator.md says what to do about each.
groups:
  - name: ration
    rules:
      # The other alerts read what nodes report, so they cannot see this.
      - alert: RationClusterDown
        expr: absent(ration_ready{job="ration"} == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No node is both ready and reachable by Prometheus."
      # Every node lists every shard, so this fires even if all of a shard's nodes are gone. A follower's
      # word counts, since the leader may be a new node that Prometheus does not scrape yet.
      - alert: RationShardWithoutLeader
        expr: max by (shard) (ration_shard_info) unless on (shard) (ration_replica_has_leader == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has no majority, so jobs on its days get 503."
      - alert: RationCatalogWithoutLeader
        expr: max(ration_ready) unless on () (ration_replica_has_leader{shard="catalog"} == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The catalog has no majority, so nothing can be loaded and no token revoked."
      - alert: RationShardFrozen
        expr: max by (shard) (ration_shard_frozen) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has lost most of its disks, and will not recover by itself."
      - alert: RationRollback
        expr: max by (shard) (ration_shard_rolled_back) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A machine was rolled back, and shard {{ $labels.shard }} lost committed entries."
      - alert: RationDataLost
        expr: max(ration_blocks_lost) + max(ration_losses) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Some days, answers or changes to the catalog are lost. Run ration status."
      - alert: RationSecurityLogFlooded
        expr: sum(increase(ration_security_events_flooded_total[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Some caller sends so many requests that the security log only counts them."
      - alert: RationJobsUnavailable
        expr: |
          sum(rate(ration_http_request_seconds_count{route="PUT /v1/jobs/{id}", status=~"429|5.."}[5m]))
            / sum(rate(ration_http_request_seconds_count{route="PUT /v1/jobs/{id}"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of job requests meet overload or a missing majority."
      - alert: RationAnswersUnfinished
        expr: sum(rate(ration_answers_put_off_total[5m])) > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "The answers of some charged jobs cannot be computed, or cannot be stored."
      - alert: RationAnswersDiffer
        expr: sum(increase(ration_answer_mismatches_total[1h])) > 0
        labels: {severity: page}
        annotations:
          summary: "Two nodes computed different answers for one charge."
      - alert: RationCatalogStale
        expr: ration_catalog_age_seconds > 5 * 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} would not hear of a revoked token."
      - alert: RationHoldOverdue
        expr: ration_oldest_hold_seconds > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "On {{ $labels.instance }}, a hold has outlived 30 seconds although its home answers."
      # The missing majority pages by itself.
      - alert: RationHoldsInDoubt
        expr: sum(ration_holds_in_doubt) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Budget is held for jobs whose home shard has no majority."
      - alert: RationJobsNotScheduled
        expr: ration_unscheduled_seconds > 60 or ration_jobs_granted > 0
        for: 4m
        labels: {severity: page}
        annotations:
          summary: "On {{ $labels.instance }}, jobs that fit may be waiting for longer than 5 minutes."
      # A dataset counts as nightly if its newest day has moved on three times in a week.
      - alert: RationLoadMissed
        expr: |
          max by (dataset) (changes(ration_newest_day_timestamp_seconds[7d])) >= 3
            unless max by (dataset) (changes(ration_newest_day_timestamp_seconds[28h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "No new day of {{ $labels.dataset }} has been loaded for 28 hours."
      - alert: RationSourceLate
        expr: max by (dataset, table, source) (ration_source_late_days) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The source {{ $labels.source }} is late with {{ $labels.table }} of {{ $labels.dataset }}."
      - alert: RationLoadHeld
        expr: max by (dataset) (ration_held_loads) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A source's load of {{ $labels.dataset }} was stopped, and waits for a steward."
      - alert: RationFolderUnfinished
        expr: max by (dataset) (ration_unfinished_tables) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A folder is half loaded into {{ $labels.dataset }}, so joins and waiting jobs on its days are held up."
      - alert: RationVaultOutage
        expr: max(ration_vault_outage_seconds) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Some node cannot reach the vault, so loads fail and new jobs wait, unless there is an allowance."
      - alert: RationVaultBehind
        expr: max(ration_vault_lag_seconds) > 1 or max(ration_vault_answers_behind + ration_vault_backfilling) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The vault is not keeping up, so a restore would lose recent work."
      - alert: RationVaultUnsound
        expr: max(ration_vault_scrub_overdue + ration_vault_keeps_versions + ration_vault_unsound_stores) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The vault has not been read whole for a week, keeps erased rows as old versions, or lacks one of its three stores. See ration status."
      - alert: RationVaultUndecided
        expr: max(ration_vault_undecided) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The cluster has no vault, and nobody has chosen that. Run ration vault attach, or ration vault decline."
      - alert: RationDiskLow
        expr: ration_disk_low == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "On {{ $labels.instance }}, the disk of {{ $labels.setting }} has less than a tenth free."
      - alert: RationCertificateEnding
        expr: ration_certificate_end_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 21 days. Run ration cluster renew."
      - alert: RationReceiptKeyExposed
        expr: min(ration_receipt_key_exposed) == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "A removed node can still sign receipts. Run ration cluster rotate-key."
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
        expr: ration_blocks_missing > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot rebuild some copies of rows."
      - alert: RationAnswerStoreFailing
        expr: ration_answers_failing == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot store answers. Check its disk."
      - alert: RationAnswersMissing
        expr: ration_answers_missing > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot fetch some copies of answers."
