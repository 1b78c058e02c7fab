# C8: the issuer exceeded its hourly cap, and a device with a profile counted twice

**Found by** a model tester of enrolment and access, with `access/hourly_cap_is_exceeded` and `access/fleet_size_counts_migrated_devices_twice`.

**Cause.** The cap was a leaky bucket with a whole hour's capacity, so a burst and the refill added up. The key holders added their registry's count to the issuer's.

**Fix.** New devices are counted per minute of uptime, until an hour after that minute's end. The stored debt of 0.5.0 counts as one such minute.

The issuer's directory gets `profiles.bin`, with the hash and the expiry of each client of the registry. The issuer reports how many of its devices are in it, and the key holders take the union,
for the default `fleet_size` and for `new_count`. Leaving those devices out of the issuer's count would have been simpler, but the key holders round expiries down, and would have counted them nowhere for up to a month.

At first the issuer learnt of later profiles only from a deployment. Now the registry also lists each client whose expiry has changed, until a command that reports the count has sent it to the issuer, which stores it.
A silent issuer causes a warning, and `key-holder status` sends the rest.

An issuer with a lost or old disk had only the deployed list again, until a new deployment. Now it counts the records that it has received, and the registry keeps that count.
A lower one makes the registry send every client again, in any command that reports the count: `key-holder status`, an enrolment or a revocation. That costs one more request in a command without changes.

**Still open:** until such a command, those devices count twice. An expected failure shows it. No server has the later profiles' ids, because the key holders store only counts.
Keeping the recorded overlap as a floor was rejected: it cannot tell which of those profiles expire or are revoked, nor cover a device that first enrols after the loss. A full fix needs the profiles' hashes in the key holders' replicated record, and in `key-holder merge`.

The registry also ignored `device:#HASH`, the form in which 0.5.0's issuer holds revocations. It now hashes its ids if it has such an entry.

**Tests.** `tests/issuer/test_counts.py`. The expected failure of a later profile only stored it, as no command does; its replacement also reports it, and adds a stopped issuer. A first version of the test of the union lost the disk before a revocation was reported, and so kept an older count.

**Original scripts.** Both pass.

**Cost.** `IssuerCounts` has two more optional fields. With a million profiles, the file has 16 MB, hashing them takes 1.3 s in each command that rewrites it, and the issuer starts 4.9 s later.
Enrolling 200,000 clients takes 2.9 s instead of 2.3 s, and their registry 25 MB instead of 20 MB. `token issue` waits up to 3 s for a silent issuer.
After a lost disk with more devices than the hourly cap, no new one enrols for an hour.
