# A leader whose grant the key holders refused kept leading

**Found by** a model tester of the core. The job stopped, and status advised replacing the healthy key holder, which would have destroyed its data.

**Cause.** Only a slow call started a probe of the links, and a 401 is fast. The diagnosis showed every error as "does not answer".

**Fix.** A refusal starts the probe too, so the leader resigns if a follower is accepted. Every coordinator, leading or not, reports `grant_refused` when
most key holders refuse it.

**Test.** `test_leader_whose_grant_is_refused_hands_over_and_is_named`, which also follows the remedy. Before the fix, status did not name the node.

**Original script.** `leader_with_outdated_grant_stalls_job` passes. **Cost.** None.
