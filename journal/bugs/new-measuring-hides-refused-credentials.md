# Round 1 stayed `measuring` while refused credentials blocked it

**Found by** a model tester, as a lead. One of two JavaScript clients had a refused credential, and `job status` did not say so within 120 s.

**Cause.** Without enough reports of a pace, a round has no deadline, and names its obstacles only if too few members are present. A member with a refused credential counted as present.

**Fix.** It no longer counts, so the reason is `below_min_updates`, with the number of refused credentials.

**Test.** `names_the_refused_credentials_that_block_it` in `tests/coordinator/test_scheduler.py` fails without the fix.

**Cost.** None. Only the reason changes.
