# Auditing masked jobs

**Problem.** A masked version depends on secrets of the phones and on the key holders' noise, and the key holders delete
their record when the job ends. The audit of the main job's 674,000 plain updates already took 15 minutes.

## The levels of a synthetic update

| Option | Cost per 1M parameters | Verdict |
|---|---|---|
| Encode it again with the shipped encoder, and unmask | 2.2 ms for the encoding alone | The envelope is random, so the digest cannot match. A bug in the encoder would cancel |
| Store the payloads | 340 GB for the main job | Only for real training |
| Round the generated values with the audit's own code (chosen) | 1.0 ms | No mask is computed, so a version matches only if the real masks cancelled |

The figures are from `experiments/audit_speed.py`, one run on a busy machine: 0.17 ms at 100,000 parameters, and 3.7 ms for
the sampled ranges of 100M. That projects to 85 s on 8 cores for the main job. The record holds the encoder's secret and its
clipping factor. One task is one round: batches of 200 updates would have piped 27 GB of sums.

## What the key holders released

| Option | Verdict |
|---|---|
| Poll their disks, as for coordinators | Misses a second selection that is answered and not recorded |
| Ask them for a second release | Races with the next round, and loads the commit |
| Wrap their endpoints in the launcher (chosen) | Sees every answer before it is sent |

A wrong guess: that a round without contributors adds a zero mean. Version 0 is not on the grid, so that would move the block.
The audit requires the same digests instead.

## Memory of a phone

A phone took 9 MB in the main job. `experiments/phone_memory.py` of commit 364cd10 shows about 25 kB of heap for an uninvited one, after these changes.

| Part | Before | Change |
|---|---|---|
| 300 decoded manifests | 1.8 MB, estimated | Verified by each phone, then shared |
| The last provisional block | 2 MB | Computed and dropped |
| The last payload of a phone that left the cohort | 154 payloads held by 113 phones | Dropped after one upload, and encoded again for a retry |

A worker with 2,000 phones of `tenfold.toml` had 500-540 MB of RSS during their first check-ins. With four such workers, 1,000
arrivals a second caused a minute of timeouts on a busy machine, so arrivals are now limited per worker as well.

## One checker

`benchmarks/promise_check` had its own parsers, arithmetic and patch decoder, which every format change broke. It now writes the
audit's records. Two of its checks moved into the audit: a majority that restarts without an announced version, and `counted`
before a majority. It no longer decodes patches by itself; clients decode them and verify the result.
