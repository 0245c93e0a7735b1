# Prometheus alert rules. Give each worker's scrape target the label `application`.
groups:
  - name: attest
    rules:
      - alert: AttestTaskHalted
        expr: sum by (application) (attest_tasks{phase="HALTED"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Tasks have halted. Run 'attest recover'."
      - alert: AttestTaskStalled
        expr: sum by (application, cause) (attest_tasks_stalled{cause!~"BACKLOG|HANDOVER"}) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Tasks do not advance, because of {{ $labels.cause }}. Run 'attest status'."
      - alert: AttestWorkersAbsent
        expr: count by (application) (count_over_time(attest_stalled_seconds[1d])) unless count by (application) (attest_stalled_seconds)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No worker serves metrics."
      - alert: AttestBacklog
        expr: sum by (application) (attest_tasks_stalled{cause="BACKLOG"}) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Tasks have a lasting backlog."
      - alert: AttestInputLagGrowing
        expr: deriv(max by (application, task) (attest_task_input_lag)[10m:1m]) > 0 and max by (application, task) (attest_task_input_lag) > 10000
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Task {{ $labels.task }} falls behind its input."
      - alert: AttestChangelogLagGrowing
        expr: deriv(attest_task_changelog_lag[10m]) > 0 and attest_task_changelog_lag > 1000
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "A copy of task {{ $labels.task }} falls behind its changelog."
      - alert: AttestWorkersBusy
        expr: avg by (application) (rate(attest_busy_seconds_total[5m])) > 0.8
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The workers lack the capacity for a failover. Add workers."
      - alert: AttestStandbyMissing
        expr: max by (application) (attest_tasks_without_standby) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Tasks have no caught-up standby, so a crash would stall them."
      - alert: AttestSessionsEnding
        expr: sum by (application, instance) (increase(attest_sessions_ended_total[15m])) > 5
        labels: { severity: warning }
        annotations:
          summary: "The worker loses its tasks repeatedly. Check its CPU, its network and the brokers."
      - alert: AttestStateDiscarded
        expr: increase(attest_wipes_total[15m]) > 0 or (attest_wipes_total > 0 unless attest_wipes_total offset 15m)
        labels: { severity: warning }
        annotations:
          summary: "The worker discarded a task's files. Its log has the reason."
      - alert: AttestChangelogTruncated
        expr: sum by (application) (increase(attest_changelog_truncations_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Something else has deleted changelog records."
      - alert: AttestRecordsFailing
        expr: sum by (application) (increase(attest_record_failures_total[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A record fails repeatedly. Run 'attest recover'."
      - alert: AttestRecordsRemoved
        expr: sum by (application, outcome) (increase(attest_records_removed_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Records got no result, with the outcome {{ $labels.outcome }}."
      - alert: AttestRecordsLate
        expr: sum by (application) (increase(attest_records_late_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Records have missed their windows."
      - alert: AttestMostlyRejected
        expr: sum by (application) (rate(attest_job_results_total{status="rejected"}[5m])) / sum by (application) (rate(attest_job_results_total[5m])) > 0.5
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Most payments are rejected. Check the producers' format against --input-format."
      - alert: AttestSnapshotOld
        expr: max by (application) (attest_task_snapshot_age_seconds) > 3 * 3600
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "A task has no recent snapshot, so its changelog grows."
      - alert: AttestDiskLow
        expr: disk_free_bytes / disk_total_bytes < 0.15 and on (application, instance) attest_disk_bytes
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The state directory's disk is nearly full."
