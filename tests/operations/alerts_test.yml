# Run with: promtool test rules tests/operations/alerts_test.yml
rule_files: [../../deploy/alerts.yml]
tests:
  - name: A job whose first round never commits, and whose uploads are all invalid
    interval: 1m
    input_series:
      - { series: 'fedlap_leader{instance="a"}', values: 1x60 }
      - { series: 'fedlap_job_version{instance="a",job_id="a"}', values: 0x60 }
      - { series: 'fedlap_job_running{instance="a",job_id="a"}', values: 1x60 }
      - { series: 'fedlap_aggregator_upload_replies_total{status="invalid"}', values: 0+5x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="FedlapFirstRoundStalled"}', value: 1 }
          - { labels: '{alertname="FedlapUpdatesRefused"}', value: 1 }
  - name: A node that has stopped accepting connections at 75% of its open file limit
    interval: 1m
    input_series:
      - { series: 'process_open_fds{job="fedlap"}', values: 750x60 }
      - { series: 'process_max_fds{job="fedlap"}', values: 1000x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname="FedlapOpenFilesHigh",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="FedlapOpenFilesHigh"}', value: 1 }]
  - name: A job that stalls before any training time is known
    interval: 1m
    input_series:
      - { series: 'fedlap_leader{instance="a"}', values: 1x60 }
      - { series: 'fedlap_job_version{instance="a",job_id="a"}', values: 1x60 }
      - { series: 'fedlap_job_running{instance="a",job_id="a"}', values: 1x60 }
      - { series: 'fedlap_round_commit_timestamp_seconds{instance="a",job_id="a"}', values: 0x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{ labels: '{alertname="FedlapRoundStalled"}', value: 1 }]
  - name: Key holders that no coordinator reaches, and one that only one coordinator misses
    interval: 1m
    input_series:
      - { series: 'fedlap_leader{instance="a"}', values: 1x60 }
      - { series: 'fedlap_key_holders_available{instance="a"}', values: 0x60 }
      - { series: 'fedlap_key_holder_reachable{instance="a",node="key-holder-1"}', values: 0x60 }
      - { series: 'fedlap_key_holder_reachable{instance="a",node="key-holder-2"}', values: 0x60 }
      - { series: 'fedlap_key_holder_reachable{instance="b",node="key-holder-2"}', values: 1x60 }
      - { series: 'fedlap_key_holder_verdicts_total{verdict="envelope"}', values: 0+5x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="FedlapKeyHoldersUnavailable"}', value: 1 }
          - { labels: '{alertname="FedlapKeyHolderDown"}', value: 1 }
          - { labels: '{alertname="FedlapKeyHoldersRefuseUpdates"}', value: 1 }
  - name: A healthy job beside two paused ones
    interval: 1m
    input_series:
      - { series: 'fedlap_job_version{instance="a",job_id="b"}', values: 0x60 }
      - { series: 'fedlap_job_running{instance="a",job_id="b"}', values: 0x60 }
      - { series: 'fedlap_job_version{instance="a",job_id="c"}', values: 1x60 }
      - { series: 'fedlap_job_running{instance="a",job_id="c"}', values: 0x60 }
      - { series: 'fedlap_round_commit_timestamp_seconds{instance="a",job_id="c"}', values: 0x60 }
      - { series: 'fedlap_leader{instance="a"}', values: 1x60 }
      - { series: 'fedlap_job_version{instance="a",job_id="a"}', values: 0+1x60 }
      - { series: 'fedlap_job_running{instance="a",job_id="a"}', values: 1x60 }
      - { series: 'fedlap_round_commit_timestamp_seconds{instance="a",job_id="a"}', values: 0+60x60 }
      - { series: 'fedlap_round_train_seconds{instance="a",job_id="a"}', values: 60x60 }
      - { series: 'fedlap_key_holders_available{instance="a"}', values: 1x60 }
      - { series: 'fedlap_key_holder_verdicts_total{verdict="accepted"}', values: 0+50x60 }
      - { series: 'fedlap_key_holder_verdicts_total{verdict="values"}', values: 0+1x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 40m, exp_samples: [] }
  - name: A node that finds a corrupt file at its start, before the first scrape
    interval: 1m
    input_series:
      - { series: 'fedlap_replication_corrupt_files_total{instance="a"}', values: 1x90 }
      - { series: 'process_start_time_seconds{instance="a"}', values: 0x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname="FedlapCorruptFiles",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="FedlapCorruptFiles"}', value: 1 }]
      - expr: ALERTS{alertname="FedlapCorruptFiles"}
        eval_time: 80m
        exp_samples: []
