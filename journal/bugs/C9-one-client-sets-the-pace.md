# C9: one client set the pace of all

**Found by** model testers of stress and of clients.

| How it showed | Cause | Fix |
|---|---|---|
| Deadlines of hours with up to 5 clients a round | The median of two reports is their mean | A block's earlier time is the third value beside two reports. From four members an estimate needs three. A plan takes the lower of two times, and never the fastest of three |
| Idle clients were sent away for up to 20 minutes | Each request took a slot of the retry schedule | A client has one slot, and gets it again if it returns early |
| 15 check-ins for 128 manifests each took a core | The pacer counted requests, not their cost | Each 16 KiB of a reply count as a request, up to 100 |
| A request with a body, without a token, disabled the download cache | nginx sent `Content-Length` without the body on a shared connection | It passes on only the path and the token, in both locations |

The same mistake was in two more resources. One client's repeated check-ins counted towards the 5,000 candidates of an exchange. And a client
that withdrew and returned spent the whole catch-up budget, which ended the rotation. It is now excluded like a stalled one.

Not chosen: caching the compressed pages, since a client can vary the first version.

**The first fix was incomplete.** The slowest client's time remained a candidate period, so a false report lengthened the period up to 3.5 times with 4 clients a round
and 6 times with 3. It also entered the window through an interpolated quantile, with 8 clients too. From 3 clients a round, the plan now lowers the largest time to the second largest,
so every candidate is at most an honest client's time. `one_client_that_claims_to_be_slower_lengthens_no_deadline` fails without that, by longer periods and windows.
A round that needs the slowest client still waits, by its extensions. That client trains fewer steps than before.

**Limit.** With 2 clients a round, one can lengthen the period 30 times, or shorten it. No plan prevents the delay: `min_updates` is at least 2, so no round closes without that
client, and withholding its update for a time T delays the round by T. To the leader it is then identical to an honest client that needs T, for which the job must wait.

**Tests.** `test_faulty_clients.py`, `tests/aggregator/test_check_ins.py` and `test_nginx_cache.py`. None depends on timing. Before the fix, all 20 cases of
false paces failed, another client had to wait 51 s, long replies caused no delay, and the cache answered 500.

**Original scripts.** All four pass. The longest deadline was 1 s with 4 and with 5 clients a round. Under the requests for manifests the
aggregator went from 12% to 18% of a core, and the job from 5.3 to 4.9 versions a second, on a busy machine.

**Cost.** An aggregator keeps one entry per waiting client. A client catches up on at most 3 MiB of manifests a second, or two pages if they are larger.
[C8](C8-rounds-stay-open.md) has the fleet model's figures.
