# An issuer for each party

**Problem.** A phone needed two secret files that reach it by different routes, an enrolment cost 16-26 CPU ms offline, and revocations never left the list.

## Decisions

None of the rejected options was built.

| Question | Rejected | Chosen |
|---|---|---|
| Who signs the operator's token | My first design: the key holders' issuer, with a key that the operator trusts. The key holders could then fill a sum with their own clients, and they know the noise, so they would break P5 alone | The same program runs once per party, and each verifies the attestation. The signed statement names the issuer's URL and the scopes, so neither can relay it to the other |
| The subject | A keyed hash of the device's key: a reset makes a new key, and two issuers would need one secret | The attested name itself. A phone that had a profile keeps its costs, and lists of stolen devices need no translation |
| The issuer's key | A new key ring, or `token trust`: each needs a deployment | It is derived from the token key, and nodes trust it for devices only. It rotates with that key |
| The registry | In the key holders' record: a replicated write for each enrolment | SQLite at the issuer, and three counts in that record, which reveal a lost or old disk. Enrolments of the last second can be lost unnoticed, or of the last minute without key holders |
| After a lost disk | Count every device as new: a fleet at its cap would be locked out | The previous credential proves an earlier enrolment |
| Replays | A timestamp: phones' clocks are wrong. Stored challenges: anyone could fill the memory | An HMAC of the uptime under a key of the process. Only a successful use is stored |

## Expiry without a clock

[C1](bugs/r6-C1-lost-device-revocation.md) replaced the following design with permanent entries.
An expiry by uptime alone is not enough. A token from an issuer whose clock was fast outlives any fixed uptime, and so does every token at a node whose clock is slow.
So a token names a *generation*, the number of devices revoked so far. After a lifetime of uptime the issuer adds `before:GENERATION`, the entry that replaced machines already use,
and the leader drops the entries that it implies. The list still only grows in meaning, so its merge by union is unchanged. Retiring too early would only make clients renew.
The last entries fill the gaps, because removing one from the front would change every later chunk.

**Every revocation writes its entry.** At first only `--urgent` did, and otherwise the issuer just stopped the renewals. That phone trained on for up to 48 hours, and stayed in the planning sample for a week more.
The `before:` entry cannot remove it from the sample, because it also covers every honest phone that was offline for a lifetime. The entries expire by themselves and 100,000 take 17 s, so the option is gone.

The offline registry stays, since profiles do. So this change adds code and deletes almost none.

## History

A contributor cost 248 bytes of JSON, half of them two hexadecimal digests. Only the release needs the envelope's digest, and the sealed round's temporary list still has it.
Without it and with zlib, a contributor with a random id of 24 digits costs 58 bytes. Compressing 6,500 takes 31 ms, on a thread beside the patch.
A binary format with half a digest would reach about 35 bytes by calculation, but would change the selection digest and every check of the audit.

An unchanged backup hashed every saved blob. It now verifies for one second, in rotation, so a small backup is still repaired at once.
It still reads the index blobs and lists the directory, which grows with the number of versions and not with their size.

## Measurements

[Performance](../docs/performance.md#a-million-revocations) has those of `benchmarks/revocations.py`.
