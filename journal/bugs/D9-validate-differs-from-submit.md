# D9: `job validate` accepted what `job submit` refused

**Found by** a model tester of training: a plain job with `--from` under a policy that forbids it, `divergence_factor = inf`, and a `fleet_size` of 10^18.

**Cause.** Validation had its own copy of the planning, and never encoded its result. JSON has no infinity.

**Fix.** Both call `aggregation/job_plan.py`, which also decodes the descriptor. The limits of [C1](C1-one-job-stops-the-cluster.md) name the setting. Of 12,389
random jobs with extreme settings, none raised another error or gave a plan that fails the key holders' check of the mechanism.

Validation does not check the queue or the disks, and it says when it assumes a policy because no key holders answered.

**Test.** `validation_refuses_what_a_submission_refuses` in `tests/coordinator/test_submission.py`; 4d3e2e4 accepted all three.

**Original scripts.** Both pass. **Cost.** None.

**A cluster without key holders** was still treated as one whose key holders did not answer, as a model tester of clients found, so validation accepted a masked job.
It now plans without a policy, as the submission does. `validation_needs_key_holders_for_a_masked_job_only` fails without that.
