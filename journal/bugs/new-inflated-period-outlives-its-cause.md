# An inflated period blocked a round after the estimate had recovered

**Found by** a model tester of the core. All clients were suspended for 30 s during a step, and some then left. `job status` showed a period of 1 s again, but the round replaced its absent members only after ten inflated periods.

**Cause.** The suspension entered the clients' paces. An extended round kept its plan, and took its member timeouts from it. The next round kept the deadline that followed the inflated one, and the next refresh was an eighth of the inflated period ahead.

**Fix.** A round's plan is revised in any phase if its period exceeds three times the estimate, and so is a deadline that lies three periods too late. If an extended round's period exceeds three times the newest round's, the latter
times its absent members. Such a round is also extended early, after lacking members for ten of the newest periods. The estimate is refreshed at least every 5 s, unless the number of clients requires longer.

The early extension caused a regression, which a model tester of this fix found: after an outage of 13 s, the round of a much larger block sealed before its deadline with 5 of 10 updates.
The extension is now undone if enough members return. `a_long_round_keeps_its_deadline_if_its_members_return` fails without that.

**Measured.** With the tester's two suspension cases, five versions took 32, 36 and 68 s, against 20 s in the control and none in 72 s before. The script's limit is 45 s.

**Tests.** The five other tests with `inflated` in `tests/coordinator/test_faulty_clients.py` fail without the fix.

**Cost.** A round with enough updates, or with no round of a normal period open beside it, can still wait for an inflated deadline, and `does_not_wait_for_an_inflated_deadline` is expected to fail. Periods above 40 s have more than eight refreshes. With very unequal blocks, an overdue round replaces its absent members sooner.
