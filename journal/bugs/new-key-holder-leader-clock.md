# A key-holder leader with a fast clock refused every update

**Found by** a model tester of the core. Every upload was refused with `envelope`, and status said "No problems".

**Cause.** The leader judged the credentials' expiry by its own clock, and nothing compared clocks.

**Fix.** Replicas send their clock. A leader resigns after 3 s in which a majority agrees on a time over 5 minutes from its own, and status reports
`clock_skewed`. A key holder gives no `envelope` verdict unless a majority's clocks are at most 5 minutes behind its own.

**Failed attempt.** The resignation alone left the job stalled. An aggregator answers `received` when a verdict takes over half a second, as in a
failover. A refusal after that drops the update, and its client never sends it again.

**Tests.** The two `clock` cases of `tests/deterministic/test_status.py`. Before the fix the leader stayed, and refused valid credentials.

**Original script.** `key_holder_leader_clock_stalls_job` passes.

**Cost.** While one of three key holders is down and the leader is over 5 minutes ahead of the other, an invalid envelope delays its aggregator's checks.
A single key holder cannot hand over, so status only compares its clock with the coordinators'.
