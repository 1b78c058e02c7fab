# A6: the spool was read back unverified

**Found by** model testers of stress and of data integrity. A flipped bit, a zeroed sector or a failed writeback under a
spool file gave a committed version with wrong values, which `verify` accepted. Damage that the key holders noticed failed every
seal of that round, and a read error was a SIGBUS.

**Cause.** Digest, validator and range check saw the receive buffer. The fold mapped the file later, parsed its header again, and
subtracted whatever the file held by then. No complete update could be removed from a round.

**Fix.**

- An upload keeps its header in memory, and a running CRC-32 at every 128 KiB of its prefix. A fold slices the upload, and each slice is
  read with `pread` and compared. All slices of a batch are read before a sum changes.
- A failed addition leaves that upload out. A failed subtraction builds the segment again from zero.
- The round drops the upload. If it was complete, the aggregator takes a new incarnation and ends its seal. The leader and all
  existing clients already handle that as a restart, so no message changed.
- That client's next request gets 503. Otherwise a disk that damages every file would get the same update for ever, since a new
  incarnation also ends an eviction.
- Ranges beyond the prefix are validated from the file, so their damage showed as the client's wrong digest, which costs it a
  round of training. Their writes now have checksums too.

Not chosen: a client id that the leader tells to send again, which changes the protocol and every client; `fsync`, which
finds write errors but no bit flips. The checksum is not cryptographic: whoever can write to the files can also write to the process.

**The same mistake elsewhere:** [A8](A8-unverified-blobs.md) lists every read.

**Tests.** `tests/aggregator/test_spool_damage.py`, `a_damaged_update_is_dropped_and_accepted_again` in `test_masked_uploads.py`, and
`tests/coordinator/test_aggregator_disks.py` with real clients. On 4d3e2e4 the seals returned sums of the damaged bytes.

**Original scripts.** All four pass, and `damaged_spool_blocks_round --header`. `upload_fuzzer` found no wrong version among 124 masked and 118
plain ones. Nor did it among 129 and 142 while 97 and 94 random bits of spool files were flipped.

**Cost.** `python benchmarks/spool.py --updates 8`, CPU ms per plain update of 52 MB. Medians of two runs each, on a busy machine (load 26 on 32 cores):

| | 4d3e2e4 | Now |
|---|---|---|
| Validate and spool | 69, 62 | 87, 71 |
| Fold | 39, 41 | 114, 93 |

That is 60 to 90 ms more, beside the 0.31 to 0.46 s of all servers per full-size update. zlib's CRC-32 ran at 2.3 GB/s, so its two passes explain
about 45 ms. Each drop of a complete update costs every client of that aggregator one request, or a second upload.
