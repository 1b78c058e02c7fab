# B5: an interrupted evaluation kept spending budget

**Found by** a model tester (`leads/interrupted_evaluation_keeps_spending`). Ctrl-C during an outage ended `eval --federated` without any output, and its job later spent the clients' budget.

**Cause.** The command suppressed every error of its cancellations, and had printed no job id.

**Fix.** It prints each id at the submission. The first cancellation that fails ends the attempts, and a warning has the `job cancel` command of each remaining job, also after a second Ctrl-C.
A submission in flight is awaited first: the test showed that it otherwise created its job after the cancellation had been answered with 404.

**Tests.** `test_an_interrupted_evaluation_cancels_or_names_its_jobs`. The script passes.

**Cost.** An interruption waits for that submission's answer.
