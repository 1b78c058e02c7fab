# New: an expiry deleted the evidence for the cumulative epsilon

**Found by** a model tester of the [fix of D1](r6-D1-false-statements-of-epsilon.md). Both scripts pass.

| Script | How it showed |
|---|---|
| `rollback_and_expiry_falsify_cumulative_epsilon` | `budget show` stated 0.73 for 8.06 |
| `expiry_after_upgrade_drops_cumulative_epsilon` | A regression: once a job of 0.5.0 had expired, no job stated a bound again |
| None, a lead | A damaged backup that left a job out or shortened it hid a rollback in the same way |

**Cause.** Of a job without a record only the id remained. It sufficed that the key holders knew that id, whatever they had lost of the job.

**Fix.** At a job's end, the state appends its descriptor's digest, last version and limits to `ended_job_evidence`, which nothing shortens. A new leader adds the retained jobs of earlier releases.
Every job is compared with the key holders' record in the same way.

**Rejected.** Writing the entry at the expiry. Four places delete or shorten a job's record, and one ends a job.

**Tests.** `tests/coordinator/test_stated_epsilon.py`.

**Cost.** About 150 bytes per job, for good, in new fields with defaults. A job that expired before the upgrade still ends the bound.
