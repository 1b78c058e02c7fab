# New: `processor_starved` stayed in the status after the load and the job had ended

**Found by** a model tester of the key holders' fixes, with `processor_starved_never_clears`.

**Cause.** A regression of K24's fix: only later rounds replaced the measurement. An old one could also have caused a failover an hour later.

**Fix.** A shortage ends three median periods after its last round, and at the earliest after 30 s.

**Test.** `test_shortage_ends_when_no_round_follows`. The script passes.

**Cost.** None.
