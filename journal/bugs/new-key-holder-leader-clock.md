# A key-holder leader with a fast clock refused every update

**Found by** a model tester of the core. Every upload was refused with `envelope`, and status said "No problems".

**Cause.** The leader judged the credentials' expiry by its own clock, and nothing compared clocks.

**Fix.** Replicas send their clock. A leader resigns after 3 s in which a majority agrees on a time over 5 minutes from its own, and status reports
`clock_skewed`. A key holder judges expiry by a majority's clocks if those are over 5 minutes behind its own.

**Failed attempt.** The resignation alone left the job stalled. An aggregator answers `received` when a verdict takes over half a second, as in a
failover. A refusal after that drops the update, and its client never sends it again. The next attempt answered 503 to a batch with an invalid
envelope while no majority confirmed the clock. A model tester then stalled a job with one revoked client, because its aggregator repeated that batch for ever.

**Tests.** The two `clock` cases of `tests/deterministic/test_status.py`. Before the fix the leader stayed, and refused valid credentials.
In `invalid_envelope_stalls_no_round...`, that envelope got no verdict under the second attempt.

**Original script.** `key_holder_leader_clock_stalls_job` and `key_holder_clock_and_one_bad_credential_stall_job` pass.

**Cost.** While one of three key holders is down and the other two are over 5 minutes apart, credentials expire by the slower clock, as they already did if that one led.
A single key holder cannot hand over, so status only compares its clock with the coordinators'.
