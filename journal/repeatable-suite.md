# A repeatable simulation, and a suite on all cores

## Problem

The suite took 19 minutes on 4 of 32 cores. The service's simulation gave different executions for one seed, so a
failure could not be replayed. The padded seal's test had failed once under its fixed seed, and its limit had been raised
by 170 s without a known cause.

## What varied

The old check compared two plain runs in one process, so it could see neither OpenSSL nor the hash seed. The network now
hashes the time, hosts and bytes of every segment, and a test compares that trace between two processes, for a plain and a masked seed.

| Source | Options | Choice |
|---|---|---|
| X25519, Ed25519 and P-256 keys, ECDSA nonces | Seed OpenSSL: `cryptography` exposes only `RAND_add`. Derive keys from seeded bytes, and sign by RFC 6979 | The second |
| HPKE's ephemeral key | A fake envelope would leave the key holders' decryption untested. `pyhpke` takes the ephemeral key | `pyhpke` encrypts in the simulation, and the shipped code decrypts |
| Order of sets of strings | Sort every set in the product: the next unsorted one breaks it again. Fix the hash seed | A fixed seed. With two different seeds, 9 of 9 traces differed within 11 simulated seconds, first in the order of client ids in a message |
| Order of sets of tasks, directory listings, certificate dates | Not isolated as a cause, but they depend on addresses, the file system and the real clock | Numbered tasks, sorted listings, the virtual clock |
| A process-wide count of sent bytes, which aggregators report | Found only when the new test failed in the whole suite: earlier tests had raised it, and its digits lengthen a message. That fits the padded seal, which never failed alone | The simulation resets it |

The fixed hash seed is removed from the environment before the first test. Real node processes therefore still have
different seeds, and a dependence on set order between two nodes stays visible.

## The padded seal

With the limit of 945 s restored, the now repeatable seed failed: three rounds took 996 s, of which the sums' bytes need 630 s. The earlier
guess, that three padded rounds simply need that long, was wrong. The first round made five attempts that timed out, the last four after
24, 47, 92 and 182 s, although the sums were arriving all the time: the timeout limited the whole request, and doubled.

It now limits silence. The same seed needs 635 s, with no failed attempt. A link that is slower than the others is still
evicted by the probe that every slow request starts.

## Suite time

| Workers | Time | CPU time |
|---|---|---|
| 4 | 19 min | |
| 20, with work stealing, while other work kept the machine's load above 32 | 5 min 45 s | 91 min |

All 4,456 cases had their usual result in that run. The default is 5 workers for 8 cores, because many tests start a
cluster of several processes.

A failed attempt: taking a cluster's 50 consecutive ports from the common pool. Single reservations fragment that pool,
so the search ran out of file descriptors late in a run. Clusters keep their own range.
