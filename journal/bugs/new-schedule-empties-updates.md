# Under the fixed schedule, a slow device sent only zeros

**Found by** a model tester of privacy, in the [fixed schedule](E1-template-timing.md). With fsyncs of 400 ms, all 30 updates of a job were zeros, and the job finished on noise.
A client that became four times slower after its measurement lost four and five rounds of ten.

**Cause.** `finish_round` synced the training history inside the scheduled call, and the measurement has no fsync. More generally, the real steps ran until only
the measured reserve was left, so whatever made the last step or the round's end slower than that reserve discarded the whole round.

**Fix.** Under a guarantee the history is written on its own thread, so a crash can lose its latest rounds. The real steps also stop when 1.5 times the
longest real step of this and the last round, plus the last round's end, no longer fits. That changes only the content of the update, and no scheduled time.

**Three more causes,** also from model testers: the schedule was measured once, so a busy load inflated it for good and a step longer than a round gave zeros until a restart;
a deadline could shorten a round below one step; and a round that had closed before its first scheduled step was charged.

- Every round now starts with a probe, `measure_steps` on one typical step. It runs in a fixed slot, and changes the schedule only beyond a factor of 2 up or 1.5 down.
- The probe's start depends on the chats, because the last real call may still run. So its result is read at a round's end, after a timeout that covers every smaller slowdown, and
  takes effect when the probe would have ended behind the longest step at the new speed. Neither time depends on its real start.
- That bound needs calls that end. `set_cancel_event` ends a wait for the template, and suspends the child process, so a template can neither delay nor slow the probe.
  For a trainer without that method the library does not wait for a probe that has not started.
- A round that the probe shows to have been too short, or that had no scheduled step, is not charged, and is trained again.
- A round lasts at least as long as the longest call, and the client skips a round whose deadline is shorter.

**Two causes in the probe,** from another model tester. The shortest round covers 1.5 longest steps, but the probe ignored slowdowns up to 2, so a factor of 1.9 gave zeros for ever.
And a probe that took longer than its slot, like one that times eight steps, could fill the round.

- A round is skipped without a charge if the probe's duration and its longest step exceed it. If a probe of one typical step would not help, the schedule follows; otherwise the next round has no probe.
- With `set_cancel_event` the probe's slot is one typical step. Without it a skip comes too late, so the slot is the shorter of two more calls during the load.
- With `set_cancel_event` the probe is read at the end of its own round. It can be unfinished then only if the round was too short, so the wait shows nothing else.
- Without that method the probe is still read after its timeout, so a few short rounds after a slowdown are charged.

**A regression,** found by a model tester of the clients. For a while every trainer's slot was the duration of one call. A SIGSTOP during that call added its length to every round,
and a probe of 20 steps missed every deadline. `pause_during_one_measurement` and `reserves_one_typical_step_for_a_long_probe` fail with that slot.

**A probe that outlasts the deadline.** Without `set_cancel_event`, such a client trained every round and delivered none. A probe that is longer than a typical step and does not fit now alternates with the steps:
one attempt only probes, at no charge, and the next only trains. With a probe of 2 s and a period of 1.9 s, a client process delivered every second round.
The schedule also tells the pacer the time of its shortest round, with the slot of an ordinary probe, so a round that this would make late is not started. `client/test_scheduled_pacing.py` has both cases, which fail on fae4206.

**What no fix can remove without `set_cancel_event`,** each with an `xfail` test. The library learns of a new speed only from `measure_steps`, which runs on the trainer's one thread, and it cannot end a running call.

- *Charged rounds after a slowdown.* Consider the end of a round in four cases: (1) the old speed and a short chat, (2) the old speed and a chat that makes the previous call hang, (3) a slower device and a long chat,
  whose previous call is still running, (4) that slower device and a short chat. In case 1 the client uploads on time. Case 2 differs only in the text, so it must too. The library cannot tell case 3 from case 2, so it uploads there.
  Case 4 differs from case 3 only in the text, so it uploads as well, although its probe may have shown that no step fits. The timeout ends this after a few rounds.
- *A change of speed shows a hang.* During a hang no probe runs, so the schedule cannot depend on the speed. To hide the hang, the schedule of a trainer that does not hang must not depend on it either.
  That client would pay for zeros for ever after a slowdown.

`set_cancel_event` removes both, and a trainer whose calls never exceed its longest step may leave its body empty.

**Rejected.** A blocking measurement every few rounds takes 16 typical steps, and shows the remainder of the last real step. A probe on a second thread competes with the trainer's, so it measures the chats.

**Tests.** `test_round_ends_while_the_history_waits_for_an_fsync` and `test_device_that_has_become_slower_runs_fewer_steps` failed before the fix.
On 47fad43 these fail too: `step_has_become_longer_than_a_round_trains_again`, `short_deadline_leaves_time_for_the_longest_step`, and in `test_speed_changes.py` the tests of a slowdown, a speed-up and a round without a scheduled step.
Its tests of a small slowdown and of a long probe fail without the last two fixes.

**The original scripts** pass, in one run each on a busy machine. With the slow fsync, all 30 updates have 6 to 20 steps. A SmolLM2-135M client that shares its core with three
busy loops from round 2 on loses that round, and then runs one step of ten in each. With the probe it sent no zeros in one run; another, at a load average of 49, timed out without logs.
With seven loops it sent one update of zeros while the schedule changed, and then 2 to 8 steps, in rounds of up to 85 s that exceeded the script's timeout.
A constantly slow client sent 1 to 4 steps in all 12 updates with two loops. With five it sent nothing, and spent no budget.

**Cost.** In a private job, a crash can lose the latest rounds of the training history, and a slowed device runs fewer steps. The probe adds one typical step to a round of about 26, by calculation, and every eighth
takes a longest step from the real ones. The round during which a device slows down can still be zeros. A device that needs longer for 1.5 steps of `max_length` than the deadline allows no longer contributes, even with short chats.
A trainer with `set_cancel_event` whose probe always fills a round needs two attempts per update.
