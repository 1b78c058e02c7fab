# D3: a running JavaScript client kept its previous policy, and went on sending plain updates

**Found by** a model tester of budgets, with `budgets/javascript_client_keeps_previous_policy`.

**Cause.** The parser threw on `budget_period`, and the timer took every error for a file that is being copied.

**Fix.** Both keys of a budget period are parsed, and forbid every job. Only an enrolment without its credential or identity keys counts as incomplete. Any other
error forbids every job. The protocol's table lists the keys.

**Tests.** The last three cases of `tests/javascript/jobs.test.mjs`. The script passes.

**Cost.** None.
