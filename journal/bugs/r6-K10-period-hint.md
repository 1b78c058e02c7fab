# K10: a refused `eval --federated` showed only a job file's syntax

**Found by** a model tester of a fleet, without a script, after a change of the budget period's length.

**Cause.** One message served training jobs and evaluations.

**Fix.** For an evaluation it names `--period`. The hint of `key-holder set-policy` already names the bootstrap file.
The cumulative epsilon of 100 after one job at 60 stays: it is a true upper bound, and a statement may give only a bound that the key holders enforce.

**Test.** `test_refusal_of_an_evaluation_s_periods_names_the_option`. There is no cost.
