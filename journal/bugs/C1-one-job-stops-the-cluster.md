# C1: one job took every leader down

**Found by** a model tester of the core. `tenure_rounds` with 310 digits made each leader exit before it served. `weight_rms = 1e308` gave a
descriptor that did not decode, and each leader resigned. Nothing could cancel the job.

**Cause.** The leader loaded the current job before it served, and any error of a job ended the term or the process.

**Fix.**

- `JobSupervisor` catches every error from loading the job, from its runner, and from the runner's calls in the aggregators' channels. The
  leader serves regardless. After three errors without a new version the job pauses with `failed` and the error. Three attempts keep the
  self-healing that a restart gave. `OSError` and a lost epoch still end the term, and an unreachable blob is retried without limit.
- Aggregators get a view without a job that cannot be read, so they stay live and get revocations.
- Followers, the key watcher, continuations and the space check skip such a job.
- New jobs have limits on `tenure_rounds`, `fleet_size`, `divergence_factor` and `weight_rms`, and a descriptor is decoded before its commit.
  The limits are not in `JobSpec`: the stored state of a cluster with such a job would no longer decode.

**Tests.** `tests/coordinator/test_job_failures.py`. On 4d3e2e4 the values were accepted, and the coordinator ended or never answered.

**Original script.** It passes, also with `--weight-rms`. For both, three coordinators that 0.3.0 had left with the job came up under this
release, and list, status, export, backup, cancel and a further job worked.

**Cost.** An error that lasts three attempts now needs `job resume`. A job that hangs the event loop is not contained.
