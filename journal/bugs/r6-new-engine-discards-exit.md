# New: with the engine in a private job, a background client delayed its application's exit by 30 s

**Found by** a model tester of the clients, with `engine_swallows_exit`: the process ended after 30 s in 4 of 5 runs.

**Cause.** [The exit handler](r6-new-background-client-aborts-exit.md) raises `SystemExit` once. The thread's next Python code was the engine's cancellation callback, and ctypes discards a callback's exception. The round then went on with its next step.

**Fix.** Once the interpreter exits, `TrainerHandle` raises `SystemExit` before and after every call. That covers any trainer that loses the exception.

**Rejected.** Catching the exception in the callback: the interpreter can raise it at the function's entry, before a `try`.

**Test.** `test_no_step_starts_after_a_call_has_discarded_the_exit`. The script passes: 0.6 s in three runs.

**Cost.** None. As with PyTorch, a private client logs that its trainer raised `SystemExit`.
