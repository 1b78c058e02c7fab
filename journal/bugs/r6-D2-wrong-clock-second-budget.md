# D2: a wrong clock gave chats a second budget

**Found by** a model tester of earlier leads, with `leads/slow_clock_refills_spent_periods` and `leads/future_dated_chat_is_read_twice` (K20). Both pass. Each gave epsilon 12.2 under a limit of 8.

**Cause.** A job without periods read every chat, but counted only against the periods before `budget_start`, which came from the clock of whoever ran `set-policy`.

**Fix.** In a private job without periods, the shipped trainer skips chats from the second day after its clock's. The client's ledger records that day with each charge, and the key holders record
theirs, confirmed by a majority, with each release. Each party uses the latest of its recorded days and the policy's. That also covers key holders that restart late. `set-policy` prints the day.
A client whose chats are all skipped takes part with zeros, so no charge or request depends on a chat's date.

**Rejected.** Recording the latest date that the job has read, as the report suggested, would make a budget report depend on the chats.
A last day in the descriptor needs no clock, but a long job would never read the chats that are written while it runs.

**Tests.** `tests/coordinator/test_stated_epsilon.py` for the key holders, `tests/client/test_privacy.py` for the ledger, and `tests/training/test_chat_periods.py` for the trainer.

**Cost.** A fast clock charges the job to the periods that it has reached, for good. A custom trainer must skip such chats itself. Releases of 0.5.0 have no day, so only the policy's covers them.
A client that has a fast clock during the first job, and is wiped before the second, is limited only by the key holders' day.
