# new: an issuer's fast clock ended every client, or shrank a job's plan, and no status said so

**Found by** a model tester of the operator's tools, with `issuer_clock_skew_is_not_reported`. An hour ahead, every attestation got 401, after which clients exit. 40 days ahead, no device counted as active.

**Cause.** The issuer compared its clock with no other.

**Fix.** The nodes' replies with revocations carry their time. If every party's differs by more than 5 minutes, the issuer lists a problem, answers 503 to an attestation that it would refuse,
and counts active devices by the earlier clock. `issuer status` names the clocks if the issuer refuses the token that it has just signed.

**Rejected.** Refusing all devices, or sending no counts, would let one node's wrong clock stop the issuer.

**Tests.** `tests/issuer/test_clock.py`. The script passes, also with `--far`.

**Cost.** `DeviceEntries` has `unix_seconds`. `cluster status` still does not cover the issuer, and a first report of counts can precede the first comparison by a second.
