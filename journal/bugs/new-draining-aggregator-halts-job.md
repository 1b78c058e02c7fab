# Status called a job halted while it committed on a draining aggregator

**Found by** a model tester of the operator's tools, after a drain and the death of the other aggregator.

**Cause.** The diagnosis assumed that a draining aggregator takes no upload, but clients fall back to it.

**Fix.** That state is `only_draining_aggregators`, which warns against stopping the node and does not count as a halt.

**Test.** `aggregator_problems_are_reported` expected the wrong `no_aggregator`, and now checks both states. The tester's script passes.

**Cost.** A new problem code.
