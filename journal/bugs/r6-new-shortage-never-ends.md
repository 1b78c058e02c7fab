# New: `processor_starved` stayed in the status after the load and the job had ended

**Found by** a model tester of the key holders' fixes, with `processor_starved_never_clears`.

**Cause.** A regression of K24's fix: only later rounds replaced the measurement. An old one could also have caused a failover an hour later.

**Fix.** A shortage ends three periods after its last round, and at the earliest after 30 s. The period is the longest interval of under an hour between the measured rounds.

**Failed attempt.** The median interval. For two jobs that commit together it is their offset, so the report lapsed between rounds (`shortage_expires_between_rounds`, by another model tester).

**Test.** `test_shortage_ends_when_no_round_follows`, and `test_shortage_lasts_between_the_rounds_of_two_jobs_that_commit_together`. Both scripts pass.

**Cost.** None.
