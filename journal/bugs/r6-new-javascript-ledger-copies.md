# new: the JavaScript client erased a charge at a change of job

**Found by** a model tester of the client's fixes, with `javascript_job_switch_erases_charge`. The client sent an update whose round was missing from its ledger.

**Cause.** Each `Budget` had a copy of the ledger, and wrote it back. A job that charged after another had been opened lost that charge. The other's remaining cost ignored it too.

**Fix.** A client has one `Ledger`, from which every `Budget` computes its remaining cost at each use.

**Test.** "budgets that are open together keep and count each other's charges" in `tests/javascript/faults.test.mjs`. The script passes.

**Cost.** `Budget` takes a `Ledger` instead of a path. The file's format is unchanged.
