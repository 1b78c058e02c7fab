# A1: an abandoned trainer call wrote into the next job

**Found by** a model tester of recorded histories. After one slow `finish_round`, the old job's delta was added to a block of the next job. After one slow `evaluate_held_out`,
one block's delta was sent as another's. The updates counted. Scripts: `history/late_finish_round_corrupts_next_job` and `history/late_evaluation_restarts_next_jobs_round`.

**Cause.** The abandoned thread ran methods of the learner, which by then held the next job and its blocks. One guard covered one of the trainer's calls.

**Fix.** A round's code gets only the `TrainerBlocks` of its job, and reaches the trainer through their `TrainerHandle`. The end of a schedule closes the handle, and every later call raises.
The running call cannot be stopped, and may change any state. So while it runs no round has a result, and errors are ignored. Once it has returned, the trainer loads the model again,
inside a round, where no request shows it. Running calls are recorded per process, because an application may pass the same trainer to its next client.

Rounds beside an abandoned call still run, since that call may be waiting for a later one. Writing the blocks again instead of loading was rejected: a late `unload_model` or `interrupt_call` leaves no model to write to.
The shipped trainer keeps its step measurement across that load, because the duration of a probe is public.

**Tests.** `tests/client/test_trainer_faults.py`, and the seeded `test_random_trainer_faults.py`, which runs the shipped client on a virtual clock against a scripted service.
It failed in 22 of its 24 cases on the old code: 5 with an update of other bytes, 3 with other times, and 14 with an exit of the client. It has no evaluation job, which only the script and the load cover.

**Scripts.** Both pass. So does `history/check.py` on three seeds of the load with stalled trainers that first showed the bug, with 4,208 counted updates.

**Cost.** A client whose call never returns contributes nothing until its process restarts, and in a private job pays for zeros. A call that returns late costs one more load.
