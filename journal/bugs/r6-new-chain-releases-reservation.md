# New: cancelling the middle job of a chain admitted two jobs on one budget

**Found by** a model tester of the [fix of E1](r6-E1-one-budget-for-two-jobs.md), with `cancelled_middle_job_releases_reservation`. C was submitted after B, and B after A.
Once B was cancelled, C started and spent A's reservation, and A never opened round 1.

**Cause.** C's plan assumed that all its predecessors would end first, but its record named only the direct ones.

**Fix.** A job awaits directly every predecessor with which it shares a budget.

**Rejected.** Awaiting only those that it could starve misses a predecessor that is paused at the submission, and two successors that starve it only together.

**Tests.** `tests/coordinator/test_admission.py` has the case, and 30 seeded chains with pauses and cancellations, of which 5 failed before. The script passes.

**Cost.** After the cancellation, C waits for A even if the budget would suffice for both.
