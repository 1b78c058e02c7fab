# A change of a small cohort paused a healthy job

**Found by** a model tester of training. With two or three clients a round and constant losses, 6 of 12 jobs paused for a rise, and 7 of 12 in release 0.3.0.

**Cause.** The self-pause compared the losses of different clients, and its estimate of the scatter ignores steps. A summary's `is_cohort_changing` also missed replacements, which affected the dashboard too.

**Fix.** Across a change of the cohort, the margin is at least `1.3 / sqrt(clients)` of the loss. That assumes a deviation of 30% between clients, and exceeds the default margins
only below 7 clients for the training loss, and 27 for the held-out loss. The latest cohort's own losses keep the plain margin. A summary also compares its cohort with the previous round's, unless the leader has changed in between.

**Measured** by direct calls, in 100 jobs of 40 rounds each. Clients' losses were synthetic and log-normal with a sigma of 0.3, and the cohort changed every 6 rounds.

| Clients a round | 2 | 3 | 10 |
|---|---|---|---|
| Healthy jobs that paused | 62 | 44 | 10 |
| Now | 11 | 2 | 0 |

All jobs whose losses rose by 60% within a tenure paused, before and now. The assumed sigma is the simulated one, so fleets that differ more will pause more often.

**Tests.** `a_change_of_a_small_cohort_explains_only_a_moderate_rise_at_that_change` in `tests/coordinator/test_divergence.py`, and `replacements_with_higher_losses_do_not_pause_the_job` in
`test_reported_losses.py`, failed before the fix.

**Cost.** A real rise that coincides with a change, or is spread over several, must be larger: 92% with two clients. Rotating cohorts of two still pause at times, and a larger `divergence_factor` avoids that.
