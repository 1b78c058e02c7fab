# Clients that never delivered were chosen again and again

**Found by** a model tester, as a lead. In the fleet model, with 4 of 8 clients that never upload and `min_updates = 4`, 40 rounds of 12 s took 2,800 to 3,000 s.

**Cause.** `select_cohort` prefers few contributions, or much budget, and ignored `failure_count`. A stalled client that was [made ready again](new-former-member-never-assigned.md) so displaced one that had just delivered.

**Fix.** Fewer failures rank first, as in a refill. The same jobs take 620 to 730 s.

**Test.** `clients_that_never_deliver_do_not_delay` in `tests/coordinator/test_fleet_model.py` fails without the fix.

**Cost.** A client that has recovered ranks last until it delivers, or is invited anew.
