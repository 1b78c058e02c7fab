# New: a private job on PyTorch reused the engine's pace, and trained a tenth of its steps

**Found by** a model tester of the clients' fixes, with `other_back_end_reuses_pace`.

**Cause.** A regression of the reuse of a workload's first measurement. Only the tensors' shapes identified a model, although its configuration selects the back end.

**Fix.** The digests of its other files belong to the workload too.

**Test.** `test_private_job_with_another_configuration_has_its_own_pace`. The script passes.

**Cost.** A changed configuration or template is a new workload, whose measurement an abandoned call can slow.
