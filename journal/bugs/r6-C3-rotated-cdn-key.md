# C3: a cut-off aggregator accepted new signatures of a rotated CDN key

**Found by** a model tester, with `access/partitioned_aggregator_accepts_rotated_cdn_key`.

**Cause.** Signed downloads needed no lease, and used the key of the last view.

**Fix.** They need a lease, and the lease names the key's digest. A lease alone would not do, because it is renewed while the view's exchange fails. `cdn rotate` and `cdn disable`
return once each aggregator has acknowledged a later lease or outlived its own. The reply has `remaining_seconds` for that, as a revocation's does.

**Tests.** `test_cut_off_aggregator_refuses_a_rotated_key` in `tests/revocations/test_open_requests.py`. The script passes.

**Cost.** Without a leader, a CDN's cache misses fail once the lease ends, like downloads with a token. The two commands take up to 41 s with a silent aggregator.
