# Format 5: one hash, one header, and a job id in every message

## Problem

- A job with noise accepted the older masked format, which has no commitment, so its range check's verdict could depend on the values.
- An aggregator ran two SHA-256 passes and a CRC-32 over each received update, and another CRC-32 when it read it back.
- Concurrent jobs, eligibility, task limits and a norm per update would each have changed the wire again.

## Earlier jobs no longer run

The upgrade cancels them, and `--from` continues them. Finishing them would have kept ungrouped blinding, tickets without a client and plain headers without a round.
The last two had needed copy detection in the aggregator, the freeze reply and the selection. All of that is deleted.

## The hash

The commitment is in the header, the envelope binds the header, and the tags depend on it. So one flat hash of the update cannot be the commitment.

| Option | Verdict |
|---|---|
| BLAKE3's own subtrees | The Python library does not expose chaining values |
| A flat BLAKE3 of the words, with copies of the hasher as the spool's checkpoints | The simplest specification. A copy has about 2 kB, so 1.5% of the spool would be in memory, and ranges could never be hashed out of order. Not built |
| Tags before the words, so that there is one cut | Either offsets depend on the job's noise, or every update without noise gets 4,096 zeros. Not built |
| **Two levels: leaves cut at 856, at 4,096 before the end, and every 128 KiB** | The cuts depend only on the size, so plain updates use the same function. Leaves align with the ranges of parallel uploads |

CPU ms per update with noise, in `SpooledUpload` and `Segment` without TLS (`journal/experiments/format/masked_ingest.py` in 5ec8c67f). One core of a busy machine, three alternating runs, each a median of five.

| | 0.4.0 | Format 5 |
|---|---|---|
| 51 MB: hash, validate, sample, spool | 105.4, 104.7, 104.9 | 31.0, 30.6, 30.3 |
| 51 MB: read, verify, fold | 65.5, 64.9, 67.4 | 69.3, 61.8, 61.8 |
| 8 MB: hash, validate, sample, spool | 17.4, 17.6, 17.5 | 6.1, 5.6, 6.2 |
| 8 MB: read, verify, fold | 5.8, 5.9, 5.9 | 5.6, 5.5, 5.6 |

Verifying a read is necessarily a second pass, and BLAKE3 gained next to nothing there over CRC-32. Only folding from the receive buffer would remove it.
A range that arrives beyond the prefix is hashed once more, to tell a damaged disk from a wrong digest; hashing its leaves directly is possible and not done.
At first each such write had its own checksum. A model tester found that an overlapping write, or 1,024 later ones, deleted it, so disk damage was answered with `invalid`.
Held bytes now never change, and consecutive writes share a hasher. Only a client whose ranges average below 128 KiB, out of order, can still reach the limit on hashers. Its further ranges were first held without a checksum, so damage to them was blamed on the client. They are now refused.
The commitment grew from 12 to 32 bytes. Node.js has no BLAKE3, so the JavaScript client got its first dependency.

## One header

A job without noise has the same header with a zero commitment, and no tags. Giving it candidates too would need the wider ring of a committed update, and it has no guarantee that a verdict could break.
`norm_factor` is a 32-bit fixed-point number, so that a later norm may also exceed the job's. The envelope binds it, and aggregators and key holders accept only 1.

## What stayed, against my first plan

- **The ticket.** A path with the job and the round does not name the client. A plain update that one profile stored would then count for another profile that reuses the directory.
  Echoing an opaque string costs a client nothing.
- **All three patch formats.** New jobs use each: 1 for `revision_precision = "full"`, 2 for full patches and jobs that train every stripe, 3 for the others.

## Messages

Views, announcements, cursors, progress, merges, invitations and reports are dictionaries by job id. Timeouts and aggregator weights moved into the job's entry, because both follow from its rounds.
Seal labels and key holders' requests already named their job. An aggregator still refuses a second entry (`get_only_job`), and has one seal fence.

Attribute values are strings. A command line has no types, so a number is parsed where a job compares it, and `8` and `"8"` cannot differ.
The task's end is a duration, like every time in the protocol.

## Refusing an old client

| Option | What a client of 0.4.0 does |
|---|---|
| Invite it | By reading: it takes an invitation, and fails on the descriptor |
| 409 from every server | Built first. The Python client exited with the message after 4 s. The JavaScript client was still running after 90 s, and monitors that probe a token with a check-in broke |
| **200, not invited, with a `message` and a long retry time** | It stays idle. It ignores the new field, so its own log says nothing |

The operator learns it from the job's status, which counts those clients. The count is in the leader's memory, and is complete again 20 minutes after a failover.

## The JavaScript ledger

An account is a job id, so two clusters shared a budget. Each job's entry now has the `cluster_id`, as in the Python client. An entry of an earlier ledger has none, and counts everywhere, which errs towards refusing.
`max_total_epsilon` still covers all clusters.
