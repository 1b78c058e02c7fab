# G9: `eval --federated` never returned if too few phones answered

**Found by** a model tester of the documented workflow, with `user/federated_eval_waits_forever_for_absent_phones`. One locale had fewer than `min_updates` phones online.
The command printed nothing without a terminal, and withheld the results that the other groups had paid for.

**Cause.** Groups are planned from a week of check-ins, and an evaluation below `min_updates` never ends. The wait had no deadline.

**Fix.** `--timeout-seconds`, and `timeout_seconds` of `evaluate_on_clients`, by default 6 hours. Unfinished groups are then cancelled and reported as missing, with their job's reason.
That reason is also logged once, as soon as a job is queued or overdue.

**Test.** `test_a_group_without_enough_clients_is_cancelled_after_the_timeout` in `tests/coordinator/test_evaluation_jobs.py`. The script passes.

**Cost.** An evaluation that needs over 6 hours now needs the option.
