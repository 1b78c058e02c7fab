# A plan missed the costs of rounds that no key holder recorded

**Found by** a model tester of the core. A job of two rounds was cancelled during an outage of the key holders, after 121 of 200 clients had paid for both. Its continuation was accepted, and never committed.

**Cause.** The key holders had no envelope, so they reported no cost. The planner's lower limit spread the job's cost over the whole fleet, although one cohort had paid all of it.

**Fix.** In that lower limit, one cohort has paid for the rounds that were open at a cancellation. An outage of the aggregators is covered too.

**Test.** `the_cohort_of_a_cancelled_job_has_paid_for_open_rounds_that_no_key_holder_recorded` fails without the fix, by an accepted job. The original script passes.

**Cost.** The plan assumes the largest cohort, and the same clients in each cancelled job, so a small fleet may get more noise than it needs.
