# A renewal removed the blinding of held updates

**Found by** a model reviewer. A model tester of leaks showed it in plain use: after `cluster renew` and a rolling restart, key holders
picked 12 of 12 updates out of 1,000 candidates.

**Cause.** The range check's key was the hash of the grant's token, which most commands reissue. An update that was sent again got a second
query with other samples and the same blinding.

**Fix.** `authority.toml` has a random `sample_key`, which aggregators get in their credentials. An older directory adopts the key that its first
aggregator derives, at its next change; a random one would have leaked once more at that change. Aggregators that already have different grants
agree after one `cluster renew`, which the changelog asks for. A key from the key holders was rejected: they could give each aggregator another.

**Test.** `tests/security/test_grants.py`: `no_command_changes_the_range_check_s_key`. On 4d3e2e4 the key changes in all four cases. The original script
passes, also with `--add-aggregator` and `--separate`.

**Cost.** The key outlives a stolen aggregator, so the runbook replaces it between jobs.
