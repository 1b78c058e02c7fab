# Example rules for the labels of prometheus.yml. The thresholds suit rounds of a few minutes.
groups:
  - name: fedlap
    rules:
      - alert: FedlapNoLeader
        expr: absent(fedlap_leader == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No coordinator leads, so no round can commit."
          runbook: docs/runbook.md#no-leader
      - alert: FedlapNoAggregator
        expr: fedlap_live_aggregators == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The leader reaches no aggregator."
          runbook: docs/runbook.md#an-aggregator-is-unreachable
      - alert: FedlapCoordinatorDown
        expr: up{job="fedlap", role="coordinator"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is down; a restart of another coordinator can halt jobs."
          runbook: docs/runbook.md#a-coordinator-is-unreachable
      - alert: FedlapAggregatorDown
        expr: up{job="fedlap", role="aggregator"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down."
          runbook: docs/runbook.md#an-aggregator-is-unreachable
      - alert: FedlapNotReady
        expr: fedlap_ready == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs but is not ready."
          runbook: docs/runbook.md#a-node-is-not-ready
      - alert: FedlapKeyHoldersUnavailable
        # From the coordinators, so it also covers key holders that another organisation runs.
        expr: max(fedlap_key_holders_available) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No key holder leads, so no masked round can commit."
          runbook: docs/runbook.md#the-key-holders-are-unavailable
      - alert: FedlapKeyHolderDown
        expr: max by (node) (fedlap_key_holder_reachable) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No coordinator reaches {{ $labels.node }}."
          runbook: docs/runbook.md#the-key-holders-are-unavailable
      - alert: FedlapKeyHoldersRefuseUpdates
        expr: >-
          sum(rate(fedlap_key_holder_verdicts_total{verdict!="accepted"}[15m]))
          > 0.1 * sum(rate(fedlap_key_holder_verdicts_total[15m]))
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The key holders refuse over 10% of the updates."
          runbook: docs/runbook.md#uploads-are-refused
      - alert: FedlapFirstRoundStalled
        # The series of FedlapRoundStalled start with the first commit. Allow for the model's download.
        expr: max by (job_id) (fedlap_job_version and fedlap_job_running == 1) == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Job {{ $labels.job_id }} has not committed its first round."
          runbook: docs/runbook.md#a-round-stays-open
      - alert: FedlapRoundStalled
        # No training time exists until a client has reported one.
        expr: >-
          time() - fedlap_round_commit_timestamp_seconds
          > 3 * (fedlap_round_train_seconds or 0 * fedlap_job_version + 300) + 60
          and fedlap_job_running == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Job {{ $labels.job_id }} has committed no version for {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#a-round-stays-open
      - alert: FedlapRoundsSlow
        expr: >-
          avg_over_time(fedlap_round_period_seconds[30m]) > 1.5 * avg_over_time(fedlap_round_train_seconds[30m])
          and fedlap_job_running == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The rounds of job {{ $labels.job_id }} take over 1.5 times the training time."
          runbook: docs/runbook.md#rounds-are-slow
      - alert: FedlapJobPaused
        expr: fedlap_jobs{phase="paused"} > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A job is paused: {{ $labels.reason_code }}."
          runbook: docs/runbook.md#a-job-is-paused
      - alert: FedlapUpdatesRefused
        expr: >-
          sum(rate(fedlap_aggregator_upload_replies_total{status=~"invalid|stale"}[15m]))
          > 0.1 * (sum(rate(fedlap_aggregator_upload_replies_total{status="received"}[15m])) or vector(0))
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Invalid and stale uploads exceed 10% of the received ones."
          runbook: docs/runbook.md#uploads-are-refused
      - alert: FedlapSpoolNearlyFull
        # A job that has filled its quota is refused although the spool has free space.
        expr: >-
          fedlap_aggregator_spool_bytes > 0.9 * fedlap_aggregator_spool_limit_bytes
          or sum without (reason) (rate(fedlap_aggregator_upload_refusals_total{reason="overloaded"}[2m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sheds uploads, or is about to."
          runbook: docs/runbook.md#uploads-are-refused
      - alert: FedlapDiskLow
        expr: fedlap_disk_free_bytes < 10e9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize }}B of free disk space."
          runbook: docs/runbook.md#a-disk-fills-up
      # A node accepts connections only up to 75% of the limit.
      - alert: FedlapOpenFilesHigh
        expr: process_open_fds{job=~"fedlap.*"} > 0.6 * process_max_fds
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses over 60% of its open file limit."
          runbook: docs/runbook.md#connections-fail
      - alert: FedlapCredentialExpires
        expr: fedlap_credential_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.credential }} of {{ $labels.instance }} expires within 30 days."
          runbook: docs/runbook.md#connections-fail
      - alert: FedlapCorruptFiles
        # A count from a start precedes the first scrape, so increase() misses it.
        expr: >-
          increase(fedlap_replication_corrupt_files_total[1h]) > 0
          or increase(fedlap_aggregator_corrupt_files[1h]) > 0
          or (fedlap_replication_corrupt_files_total > 0 or fedlap_aggregator_corrupt_files > 0)
          and on (instance) time() - process_start_time_seconds < 3600
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found corrupt files on its disk."
          runbook: docs/runbook.md#a-disk-is-corrupt
      - alert: FedlapIssuerProblem
        expr: fedlap_issuer_problems > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses devices; see `fedlap issuer status`."
          runbook: docs/enrolment.md#renewal-and-caps
      - alert: FedlapMissingBlobs
        expr: fedlap_replication_missing_blobs > 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot obtain {{ $value }} blobs from its peers."
          runbook: docs/runbook.md#a-disk-is-corrupt
