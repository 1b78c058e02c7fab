# An id without its suffix was reported as revoked

**Found by** a model tester of the operator's tools, as a regression of [the suffix of grants](new-merge-revokes-new-key-holders.md). A search for the same mistake found the nodes' case.

| Command | Symptom | Cause | Fix |
|---|---|---|---|
| `key-holder revoke token:grant.0` without `authority.toml` | It printed "Revoked", and the grant stayed valid | The suffix was silently omitted | It fails, and asks for the full id |
| The full id, with a damaged `authority.toml` | It failed | Every id of a node or a grant loaded the authority | Only an id without a suffix does |
| `token revoke` or `key-holder revoke` of `token:aggregator-1.0` | It printed "Revoked", and the token stayed valid | Nothing added a node's suffix | Both add it from the profile's own authority. Without that, they ask for the full id |

The entry is committed as typed if the suffix is unknown, because it is the full id under an authority from before 0.4.0.
For that reason a node's id keeps exit status 0: `cluster replace` prints such ids in upgraded clusters, whose operators may have only a profile.

**Tests.** `tests/key_holder/test_unqualified_revocations.py`: all four cases fail without the fix.

**Cost.** Without a readable `authority.toml`, revoking a grant of upgraded key holders takes effect but gives exit status 1.
