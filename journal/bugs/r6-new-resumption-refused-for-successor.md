# New: a paused job could not be resumed because of a job that awaited it

**Found by** a model tester, with `resume_deadlocks_with_queued_successor`. After an evaluation of the paused job, `job resume` told the operator to pause a queued job, which is impossible.

**Cause.** A regression of the [fix of E1](r6-E1-one-budget-for-two-jobs.md). Once any job had been admitted during the pause, every unended job was tested against the paused one's worst case, also those that were planned with its reservation.

**Fix.** Jobs that await the paused one are not tested. Other jobs from before the pause are tested against its reservation, and only later ones against its worst case. For a queued job the refusal advises a cancellation.

**Rejected.** Testing only the later jobs. One of them may have spent the paused job's share of an earlier job's clients, and ended.

**Tests.** `tests/coordinator/test_admission.py` has the three cases, and the random test asserts that no refusal names a successor. The script passes.
In the model, the successor of the first case later runs short, also without any pause. That is E1's open estimate, and has its own expected failure.

**Cost.** None.
