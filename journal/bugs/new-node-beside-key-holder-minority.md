# A node that reached only a minority of the key holders stalled the job

**Found by** a model tester of the core, for the leader. The same partition of aggregators stalled a simulation.

**Cause.** The isolated key holder passed the link probe. So the leader had a working link and stayed, and it kept requesting a handover to that key holder instead of evicting the aggregators.

**Fix.** If no key holder that it reaches knows a leader, and it reaches no majority, the leader hands over to a follower that does. A key holder that knows no leader is never the successor.

**Test.** `masked_job_continues_while_a_node_reaches_only_a_minority_of_key_holders` in `tests/deterministic/test_partial_failures.py`: both cases stall without the fix.
The tester's script committed nothing in 120 s, and now commits 3 versions in 9 s.

**Cost.** A leader with such links also hands over if it probes during an election of the key holders.
