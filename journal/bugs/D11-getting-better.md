# D11: "Is it getting better?" was wrong

**Found by** a model tester of the dashboard, in Chromium. It said "Yes" to a loss that had risen again or was not finite, "No, worse" to constant losses
of changing cohorts and to a fall of 97%, and it did not name the privacy noise.

**Cause.** The dashboard had its own tests of the losses. They ignored the latest values, the noise and the change of clients.

**Fix.** `dashboard/quality.py` uses the self-pause's curves, best level and test of a rise, from 10% on.

- One high latest value, a diverged majority or a recent resumption after a divergence gives "Not clear".
- A rise that takes back less than a tenth of the fall gives "Yes, but past its best", with both numbers.
- Successive rounds share clients, so their differences understate how much cohorts differ. A summary now records whether the cohort changes. If it does, a trend
  needs `0.5 / sqrt(clients)` of the loss, at most 15%. That share is an assumption, not a measurement.
- The chart states the noise, and the trend includes each value's error.

**Tests.** The last six of `tests/coordinator/test_job_view.py`, five of which fail without the fix; the other guards a small real fall.
`a_late_rise_is_no_improvement_and_the_noise_of_the_losses_is_named` runs in Chromium. The report's four items were also repeated once in Chromium, with real servers
and scripted trainers in one process; a script gave the MLP's losses.

**Cost.** With small changing cohorts, a real fall below 15% shows as "No clear change".
