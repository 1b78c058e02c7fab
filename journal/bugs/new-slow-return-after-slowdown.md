# A private client stayed out of 15 rounds after a slowdown had ended

**Found by** a model tester of the clients, as a lead. One of four client processes was 8 times slower for 25 s, with a period of 1.9 s. Its next update arrived 28 s after it had recovered.

**Cause.** A client whose shortest round exceeds the deadline tries one after every three skipped ones. Such a round closes early, and its probe was read only at the end of a later attempt, after a timeout.
No new probe starts until then. Once the schedule had followed, the pacer still held the old round's time.

**Fix.** A pending probe is also read before a round. With `set_cancel_event` it is read as soon as it would have ended behind the longest step, at the old and at the new speed, which does not depend on the chats.
After a speed-up the pacer gets the new shortest round at once.

**Tests.** In `client/test_scheduled_pacing.py`, `second_attempt_after_a_slowdown_has_ended_is_delivered` and `pacer_follows_a_speed_up` fail on fae4206. `time_of_a_speed_up_does_not_depend_on_the_running_step` checks the privacy.
The same processes now deliver after 11 s, and after 25 s without `set_cancel_event`, whose probe must still wait for its timeout. One run each, on a busy machine.

**Cost.** None measured. The client still needs two attempts: one that probes, and one that delivers.
