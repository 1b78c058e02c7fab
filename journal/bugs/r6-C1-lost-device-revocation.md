# C1: a confirmed `issuer revoke` was lost with one disk, or by the move to a new cluster

**Found by** model testers of access and of the design. The device's updates counted again after the documented restore into a new cluster
(`access/new_cluster_readmits_revoked_device`), and after the loss of the issuer's disk (`review/new_revocation_readmits_revoked_device`,
`access/revocation_dropped_after_issuer_disk_loss`, `access/issuer_misses_loss_of_latest_revocation`).

**Cause.** A device's entry left the replicated lists after one token lifetime. The only permanent copy was the issuer's table, whose loss was
inferred from a count, the generation.

**Fix.** `device:CLIENT_ID` is a permanent entry of each party's list, and the command commits it there before it tells the issuer. `device:#HASH` is
the same by the id's hash, which is all that the issuer's table has. The command sends the name, so that the audit log and the key holders' count of
profiles can use it. The issuer reads each list under a node's lease before it serves, and then every second, and merges the lists, its table and
`revoked.txt` by union (`issuer/revocations.py`). Generations in new tokens, their retirement, the compaction of the list and the recorded generation are deleted.

Stored entries of 0.5.0 stay in force: `before:issuer...` for its tokens, and `device:ID@...` now for good. If the issuer's disk was lost before its first
start after the upgrade, those entries show how many revocations are missing, and it serves nobody until it has them. Counting all revocations would have
kept the second script's bug for that case, so entries by name, which only this release writes, do not count.

**Not done.** `key-holder merge` does not carry the issuer's count of devices. A new cluster cannot verify the former credentials, so every device would count
twice, and a full cap would lock out the fleet. All devices enrol anew there, and the cap counts them.

**Tests.** `tests/issuer/test_revocation.py`. `test_revocation_sequences.py` starts from the state of 0.5.0, shuffles lost disks of every role, restores, a merge, a new
cluster and the three rotations, and checks every revoked device after each step. In `test_registry.py`, the test that entries leave the nodes became one that they
stay (a review restored its exact list of entries), the lost-disk test expects a refusal of the device in place of an issuer that serves nobody, and the test of the compaction is deleted with it.

The upgrade also ran on processes of 0.5.0, with one retired and one recent revocation and no `revoked.txt` on the issuer's host. Both devices stayed refused, also after
the later loss of that disk. With the disk lost before the upgrade, the issuer served nobody, also after an unrelated revocation, until its directory was deployed.

**Original scripts.** The last passes. The other three wait for a retirement or a reported loss, which no longer occur, and exit with 2. Copies that wait
for longer than a lifetime, or for the restarted issuer, pass.

**Cost.** The lists keep an entry for each revoked device, and a starting issuer reads them all. With a million enrolled and a million revoked devices on four busy cores, `benchmarks.revocations` measured
23 s for that start, 15 s for revoking the last 100,000, and a longest stall of 0.29 s. A device's request takes one more hash. The issuer polls each party
every second. Its token may add device entries, so the thief of an issuer can now revoke devices for good, as the thief of a coordinator could before.
