# An audit that fits on disk

## Problem

The audit must recompute every version from the updates that phones sent. `wide.toml` sends 35 GB of them, and
`full_size.toml` 1.7 TB on hosts that share no disk. It must also show that no version was announced before a
majority held it, without trusting the servers' own logs and without slowing the run.

## Evidence for the sums

Only the third option was built. The others' costs are calculated.

| Option | Cost for `wide.toml` | Verdict |
|---|---|---|
| Keep every payload | 35 GB of writes beside the aggregators' spool | Disturbs the run, and is impossible at full size |
| Each worker sums its own phones' payloads during the run | One 8 MB sum per worker and round | A worker does not know which updates will count |
| Record the seed, regenerate afterwards, and require the digest that was sent | One short record per update | Chosen |

Six rounds with 12,864 counted updates of 1M parameters left 4.6 MB of compressed records. The audit and the
report took 11.7 s on a busy 32-core machine. Real training keeps its payloads, which are few.

Above 10M parameters the audit sums 8 chunks. The first plan compared them with chunks decoded from the
replicas' patches, which needs a second ANS decoder in plain Python. Instead a worker records a hash of those
chunks of each revision whose full checksum it verified. That is also closer to the promise: it is what phones
received.

## Evidence for the majority

A hook in the leader's commit would be exact, but it would only repeat the leader's opinion. The audit polls
`record.json` of every replica instead, at one `stat` per 2 ms. It records the last poll at which a version was
absent, not the first at which it was present. A late poll can then hide a violation but never invent one. No
run on the overloaded machine (load 60 on 32 cores) reported a false one.

## Showing that it fails

Editing a recorded history would test the checks but not the recording. So each planted bug is a patch to the
real aggregator, leader, replication or client in a running job (`tests/audit/test_planted_faults.py`). All
were caught on the first run. The double count is the hard one: contributor lists, checksums and every phone
agree, and only the recomputation differs.

A check that was left out: "an upload that starts after version r is announced is answered `stale`". An
aggregator learns of a version a moment after the phones, or much later if it was paused, and answers
`received` until then. That update is never counted, which the contributor checks already show.
