# G6: a candidate that was still copying a model blocked all commits

**Found by** a model tester (`replication/lagging_candidate_blocks_commits`). After one planned restart the lagging follower won, and its heartbeats kept the two current replicas from campaigning.

**Cause.** Candidates started in a fixed order whatever their position, and a takeover downloaded without a limit.

**Fix.** A candidate that is behind a voter and is downloading waits 1 s. A takeover that has downloaded for 2 s resigns, and names a working peer with a later record as its successor.
Downloads outlive the epoch, so the lagging replica still leads in the end if no other can. Neither rule changes a quorum.

**Tests.** `tests/replication/test_lagging_candidate.py`. The script passes.

**Cost.** If only the lagging replica can lead, its download passes through several epochs.
