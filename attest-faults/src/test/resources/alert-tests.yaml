# Each test has an application above a threshold, and one below it.
rule_files: [../../../../packaging/helm/files/alerts.yaml]
tests:
  - input_series:
      - { series: 'attest_tasks{application="bad", phase="HALTED"}', values: 1x120 }
      - { series: 'attest_tasks{application="good", phase="RUNNING"}', values: 1x120 }
      - { series: 'attest_tasks_stalled{application="bad", cause="DISK"}', values: 1x120 }
      - { series: 'attest_tasks_stalled{application="bad", cause="BACKLOG"}', values: 1x120 }
      - { series: 'attest_tasks_stalled{application="good", cause="BACKLOG"}', values: 0x110 1x10 }
      - { series: 'attest_stalled_seconds{application="bad"}', values: 0x60 }
      - { series: 'attest_stalled_seconds{application="good"}', values: 0x120 }
      - { series: 'attest_busy_seconds_total{application="bad"}', values: 0+54x120 }
      - { series: 'attest_busy_seconds_total{application="good"}', values: 0+42x120 }
      - { series: 'attest_tasks_without_standby{application="bad"}', values: 1x120 }
      - { series: 'attest_tasks_without_standby{application="good"}', values: 0x100 1x20 }
      - { series: 'attest_sessions_ended_total{application="bad"}', values: 0+1x120 }
      - { series: 'attest_sessions_ended_total{application="good"}', values: 0x110 2x10 }
      - { series: 'attest_wipes_total{application="bad", instance="old"}', values: 0x110 1x10 }
      - { series: 'attest_wipes_total{application="bad", instance="new"}', values: _x110 1x10 }
      - { series: 'attest_wipes_total{application="good"}', values: 1x120 }
      - { series: 'attest_changelog_truncations_total{application="bad"}', values: 0x110 1x10 }
      - { series: 'attest_changelog_truncations_total{application="good"}', values: 1x120 }
      - { series: 'attest_record_failures_total{application="bad"}', values: 0+1x120 }
      - { series: 'attest_record_failures_total{application="good"}', values: 0x116 1x4 }
      - { series: 'attest_task_snapshot_age_seconds{application="bad"}', values: 11000x120 }
      - { series: 'attest_task_snapshot_age_seconds{application="good"}', values: 4000x120 }
      - { series: 'attest_disk_bytes{application="bad"}', values: 1x120 }
      - { series: 'disk_free_bytes{application="bad"}', values: 10x120 }
      - { series: 'disk_total_bytes{application="bad"}', values: 100x120 }
      - { series: 'attest_disk_bytes{application="good"}', values: 1x120 }
      - { series: 'disk_free_bytes{application="good"}', values: 20x120 }
      - { series: 'disk_total_bytes{application="good"}', values: 100x120 }
      - { series: 'attest_job_results_total{application="bad", status="rejected"}', values: 0+6x120 }
      - { series: 'attest_job_results_total{application="bad", status="accepted"}', values: 0+4x120 }
      - { series: 'attest_job_results_total{application="good", status="rejected"}', values: 0+4x120 }
      - { series: 'attest_job_results_total{application="good", status="accepted"}', values: 0+6x120 }
      - { series: 'attest_tasks_stalled{application="good", cause="HANDOVER"}', values: 1x120 }
      - { series: 'attest_task_input_lag{application="bad", task="0"}', values: 0+1000x120 }
      - { series: 'attest_task_input_lag{application="good", task="0"}', values: 900000-1000x120 }
      - { series: 'attest_task_input_lag{application="good", task="1"}', values: 0+1x120 }
      - { series: 'attest_task_changelog_lag{application="bad", task="0"}', values: 0+100x120 }
      - { series: 'attest_task_changelog_lag{application="good", task="0"}', values: 90000-100x120 }
      - { series: 'attest_records_removed_total{application="bad", outcome="SKIPPED"}', values: 0x110 1x10 }
      - { series: 'attest_records_removed_total{application="good", outcome="SKIPPED"}', values: 1x120 }
      - { series: 'attest_records_late_total{application="bad"}', values: 0x110 1x10 }
      - { series: 'attest_records_late_total{application="good"}', values: 1x120 }
    interval: 1m
    promql_expr_test:
      - expr: count by (application) (ALERTS{alertstate="firing"})
        eval_time: 119m
        exp_samples:
          - { labels: '{application="bad"}', value: 18 }
