# Prometheus alerting rules for one Weir cluster, scraped as job "weir". See docs/operators/monitoring.md.
groups:
  - name: weir
    rules:
      - alert: WeirNodeDown
        expr: up{job="weir"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      # Without a quorum no node can check the scraper's token, so the series ends.
      - alert: WeirNoLeader
        expr: absent(weir_log_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No voter leads the log, so pushes and ref reads fail"

      - alert: WeirNodeCannotFollowLog
        expr: weir_log_problem == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot follow the log; 'weir admin status' gives the cause"

      - alert: WeirNodeLags
        expr: scalar(max(weir_log_applied_sequence offset 1m)) > weir_log_applied_sequence
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is more than a minute behind the log"

      - alert: WeirUnderReplicated
        expr: min_over_time(weir_missing_segment_bytes[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lacked segments for 30 minutes"

      - alert: WeirDiskLow
        expr: weir_disk_available_bytes / weir_disk_capacity_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than 15% of its disk free"

      - alert: WeirDiskDamage
        expr: increase(weir_damaged_reads_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} read damaged bytes; check its disk"

      - alert: WeirUnrepairedDamage
        expr: increase(weir_scrub_failures_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a damaged segment that no peer could supply"

      - alert: WeirPushesFail
        expr: >
          sum(rate(weir_pushes_total{outcome="failed"}[10m])) / sum(rate(weir_pushes_total[10m]))
          > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than a tenth of the pushes fail"

      - alert: WeirOverloaded
        expr: sum by (instance) (rate(weir_refused_requests_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing requests; add edges"

      - alert: WeirMaintenanceFails
        expr: increase(weir_maintenance_failures_total[6h]) > 3
        labels: {severity: warning}
        annotations:
          summary: "Compaction or garbage collection keeps failing on {{ $labels.instance }}"

      - alert: WeirObjectStoreFails
        expr: >
          weir_object_store_problem == 1
          or rate(weir_object_store_failures_total[5m]) / rate(weir_object_store_requests_total[5m])
          > 0.1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use the object store; 'weir admin status' gives the cause"

      - alert: WeirObjectStoreDamage
        expr: >
          weir_object_store_damaged_segments > 0
          or increase(weir_object_store_wrong_reads_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The object store has lost an object, or returned wrong bytes"

      - alert: WeirObjectStoreSecondWriter
        expr: weir_object_store_second_writer > 0
        labels: {severity: warning}
        annotations:
          summary: "Another cluster uses this cluster's objects, so deletion has stopped"

      - alert: WeirUploadsLag
        expr: min_over_time(weir_object_store_pending_bytes[2h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Uploads to the object store have not caught up for two hours"

      - alert: WeirBackupIsOld
        expr: min(weir_backup_age_seconds) > 2 * 24 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The cluster has had no complete backup for two days"

      - alert: WeirAdminTokenExpires
        expr: max(weir_expiring_tokens{scope="admin"}) > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "An administrator's token expires within 14 days; 'weir admin status' names it"

      - alert: WeirOutOfMemory
        expr: increase(weir_allocation_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Memory allocations fail on {{ $labels.instance }}"
