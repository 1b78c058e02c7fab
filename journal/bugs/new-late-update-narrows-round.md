# A late update narrowed its round to a quarter of the values

**Found by** a model's run of the README's job, with 103 shipped clients and sums of 100 on loopback. One round released 25% of its values, although all 100 clients had paid.

**Cause.** Once no width met the deadline, `Pacer.choose_width` took the smallest, even if that saved only milliseconds. A round that needed this late client then had 99 updates on the other stripes.

**Fix.** In a masked job, such a client takes the largest width whose upload lasts at most 3% of a round longer than that of the smallest. The choice uses only the pace, the deadline and the link's rate.

**Test.** `test_late_masked_update_drops_only_stripes_that_would_delay_it_noticeably` fails on fae4206, with 16 stripes instead of 64. The job with 103 clients was not repeated for this fix.

**Cost.** A late update arrives up to 3% of a round later. The fleet model shows no cost. These are its mean `effective_ratio` and `counted_work` over the seeds 1 to 8:

| Scenario | Before | After |
|---|---|---|
| `realistic` | 1.031, 0.961 | 1.030, 0.961 |
| `slow_uplinks` | 1.054, 0.995 | 1.053, 0.995 |
| `hard_fleet` | 1.071, 0.960 | 1.071, 0.960 |
