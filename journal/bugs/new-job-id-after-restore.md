# A plain job that was submitted again after a restore got the same descriptor

**Found by** a model tester of the core. Its versions got other content under the same version 0. The former clients never trained, and later exited.

**Cause.** A plain descriptor was a pure function of the request, and a restore forgets the ids of later jobs.

**Fix.** Every descriptor has a random `nonce`, which clients ignore.

**Test.** `equal_submissions_to_two_histories_get_different_descriptors` in `tests/coordinator/test_submission.py`; on 4d3e2e4 the digests were equal. The tester's
script passes.

**Cost.** One optional field in the descriptor.
