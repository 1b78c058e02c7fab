# H2: a slow first measurement lengthens every round of a private job (K35, open)

**Found by** a model tester, with `leads/slow_first_measurement_lengthens_job`: rounds 20 to 29 took 1.46 times their steps' time.

**Cause.** A probe replaces the schedule only beyond the margin of 1.5.

**No fix was tried.** The margin keeps small changes of a device's speed out of the public round times. Adopting a faster time once two probes agree needs a review of what that shows.

**Test.** `test_slow_first_measurement_does_not_lengthen_the_whole_job` is expected to fail.
