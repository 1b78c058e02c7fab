# K9: `cluster status` asked key holders for an aggregator, and called a refusing node silent

**Found by** model testers of the operator's tools and of the walkthrough, without a script.

**Cause.** The command assumed that a profile names coordinators. A coordinator without a revocation list refuses with the code of an unreachable one.

**Fix.** The diagnosis takes the role from the ids in the answers. It recognises the refusal by its text, says that the node runs, and does not advise a replacement. If no key holder answers, they are still named as coordinators.

**Tests.** `test_statuses_of_key_holders_need_no_aggregator` and `test_coordinator_without_a_revocation_list_is_reported_as_running`. There is no cost.
