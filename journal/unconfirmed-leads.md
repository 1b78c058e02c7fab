# Leads that no run has confirmed

Model testers of the fixes after 0.5.0 left these. None has a script that repeats it, so none is among the [known issues](../README.md#known-issues).

| Area | Lead | Evidence |
|---|---|---|
| Elections | A follower with a full disk campaigns repeatedly, fails with ENOSPC, and preempts the healthy candidates. Its delay after a resignation is constant | One run with 500 ms between sites had no leader for 45 s. Three attempts did not repeat it |
| Elections | Congested links cause a late election in about 1 of 20 seeds of `test_leader_and_aggregators_stay_once_congested_links_have_replaced_a_few_leaders`, so a shift of its schedule can fail it | Simulation only, with and without the latest fixes |
| Replication | An idle follower with one or two free inodes permits an exclusion that it cannot store | Reading |
| Replication | A replica that gets SIGTERM and then wins an election waits 60 s for a dead leader's stop hold | One tester's observation |
| Revocations | After `data/revocations` is deleted under a running node, its earlier chunks may not be written again | One tester's observation |
| Start | Four first starts on an overloaded machine had no leader for 90 s, three of them before the latest fixes | No logs were kept |
| Allocation | Beside another job, one with a fast client and otherwise steps of 110 s committed nothing in 416 s | One run each, before and after the last change of the leases |
| Settings | A replaced key holder's reply may count towards the majority for a policy | Reading |
| Allocation | A client that keeps restarting may renew its job's lease without a limit | Reading |
| Rounds | One job's unchecked uploads may mark every masked job as in an outage | Reading |
| Budgets | After a failover, a private job that is short of budget sometimes assigns twice its cohort | Seen in runs that still finished |
| Chats | The first start of the tokenizer's process may use up a short private evaluation | Reading |
| Chats | An abandoned indexing call that ends last may hide appended chats until the file changes again | Reading |
| Clients | Once its disk has space again, the JavaScript client may charge a round that has closed | Reading |
| Clients | A preset `TORCHINDUCTOR_CACHE_DIR` that does not exist may break PyTorch's import on a full disk | Reading |
| Status | After one very small round, the self-pause's stated threshold may name the wrong cause for 32 rounds | Reading |

Not tried at all: hung reads, restores of GGUF jobs, rotations with supplied certificates, K-quants in the engine under faults, and links saturated by competing traffic.
