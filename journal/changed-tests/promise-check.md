# Changed checks of the promise check

[The journal](../promise-check.md#two-parties-had-dropped-out-of-the-check) has the failure that led to them. No seed, fleet or time limit changed.

| Check | Before | Now | Why |
|---|---|---|---|
| Every job ends | Any job that committed nothing for 120 s failed the run | The same, unless its status has reported spent budgets at one version for 60 s. Operators then cancel it, and the run fails unless the records show that fewer than `min_updates` eligible clients could pay for its next round | The jobs state `fleet_size`, and [such a job may run out](../../docs/privacy.md#the-budget). Faults, raw clients and cancelled jobs use up budgets. The records of the failed run still fail, now with the cause |
| The replay | Devices and raw clients sent each payload again | An update without a stored payload is replayed with a `GET`, like a synthetic one | A device whose trainer is late sends zeros, which the client encodes itself. It must still be answered `counted` |
| A device's tensors at the start of a round | The hashes of the trainer's last round replaced the client's report | Those of the same round do. If the trainer never started it, the client's report is checked. The suite requires at least one hashed round | A private round ends on schedule whatever the trainer does, so the last hashes may be those of an earlier round |
| Participation | None | A device, a raw client and a synthetic client must each deliver updates in two jobs | Two of these parties had stopped taking part unnoticed |
| The same, after a retry | A cancelled attempt that started late left its hashes for the next attempt of that round | Only an attempt whose cancel event is not set counts | [Two false findings](../promise-check.md#runs-before-the-release). The second attempt's report is checked instead |
| A device's late upload | 1 to 2 s late | 3 to 6 s late | On a busy machine the round was still open, so a run of 240 s had one resync. It now has six |

Raw clients do not count as able to pay, because they skip rounds for good. A client's costs are bounded from above, with every assigned round as paid, so a stall within that margin is accepted.

## Review

A model reviewer that wrote none of these changes read them and their tests, and did not run the check. **It accepts all four.** A stall whose status names another cause still fails after 120 s,
and `test_job_may_wait_for_budget_only_while_fewer_than_min_updates_clients_can_pay` shows that a false report of spent budgets is found, with and without eligibility. Its two findings are fixed: the whole fleet counts, also clients without a record, and only a synthetic or empty update is replayed with a `GET`.
