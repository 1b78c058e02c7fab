# The default `fleet_size` counted the wrong clients

**Found by** a model tester of privacy. Revoking a subject that was never enrolled subtracted a client, and revoking a client's only credential did not. Expired clients counted for ever.

**Cause.** The registry held only ids, and the key holders subtracted the number of revoked subjects.

**Fix.** The registry also records credentials and revocations. The key holders get a histogram of each client's last expiry, with a revision, and count at each submission. A revoked subject that the registry lacks,
as from an earlier release, still subtracts one.

**Tests.** `tests/operations/test_enrolments.py`, which fails without the fix by wrong counts. The original script passes.

**Cost.** Two more tables in `enrolled.sqlite`, and an optional field in the key holders' record and `node.toml`. Each change reads the whole registry: 1.1 s for 200,000 clients on a busy machine. A client may stop counting
a tenth of its remaining lifetime early, until the next enrolment refreshes the histogram. A client that 0.3.0 enrolled has no recorded expiry.
