# Moving update bytes through an aggregator

## Problem

At full size one two-core aggregator receives about 185 uploads of 52 MB at once, each at 10 Mbps, and
sends about 80 MB per update. The goals are 0.35 CPU seconds per update, memory that does not grow with
the number of uploads, and a status reply that stays quick, because the leader drops a slow aggregator.

**Every figure here comes from a busy machine**: 32 virtual AMD EPYC cores at a load average of 26 to 68,
with the aggregator pinned to two cores that other processes also used. Runs of one design differ by up
to 70%, so only large differences count. The links are shaped by `tc` on the loopback device, and part
of that work (9% of the samples at 10 Mbps, up to 40% at 1.33 Mbps) is charged to the aggregator.

The commands below are those of that time. The benchmark is now `journal/experiments/aggregator/data_path.py`, whose variants run in
one simulation; [masked-roofline.md](masked-roofline.md) has the later figures.

## Roofline

Per full-size update: 51.6 MB in, 80 MB out.

| Step | One core's rate | CPU seconds | Source |
|---|---|---|---|
| AES-256-GCM, 132 MB | 3.6 GB/s | 0.036 | `openssl speed`, OpenSSL 3.0, load 34 |
| SHA-256, 52 MB | 1.56 GB/s | 0.033 | the same |
| Spool write and delete | | 0.013 | 256 KiB writes after `fallocate`, load 14 |
| Validation | | 0.016 | kernel alone |
| Fold, 32 updates per pass | | 0.010 | kernel alone |
| Socket and file copies | | 0.058 | share of `recvmsg`, `sendmsg` and `preadv` in a profile |
| Total | | **0.17** | |

The disk must take 230 MB/s while the uploads last. A round's spool is 9.6 GB.

## Options

`python -m benchmarks.data_path --parameters 20000000 --uploads 64 --rounds 1 --launcher
journal/experiments/aggregator/launch_variant.py VARIANT`: 10 MB in and 16 MB out per update, variants
alternating, three runs each and six of the shipped design. Each variant changes one thing.

| Variant | CPU ms per update, median (range) | Slowest status reply, s | Peak RSS, MB |
|---|---|---|---|
| `aiohttp`: handlers on the event loop's TLS, 256 KiB batches to a thread | 145 (119-199) | 0.39-1.16 | 543-663 |
| `aiohttp-low-water-mark`: the same with `SO_RCVLOWAT` | 136 (127-188) | 0.31-0.71 | 536-608 |
| `no-low-water-mark`: worker threads on the socket | 166 (142-175) | 0.08-0.17 | 384-399 |
| **Shipped**: worker threads with `SO_RCVLOWAT` | **103 (95-148)** | 0.08-0.18 | 389-398 |
| `no-record-lock` | 108 (86-118) | 0.05-0.11 | 390-406 |
| `blake3` (needs the `blake3` package) | 104 (95-164) | 0.05-0.14 | 392-398 |

## Choice

- **Worker threads on the socket** (`transport/tls/`). The listener owns plain `SSLSocket`s. A handler
  passes its socket to a pool, where one thread decrypts, validates, hashes and writes a buffer while it is
  in the processor's cache. Nothing is buffered per connection in the process, which is the clearest gain:
  150 MB less at 64 clients, and 280-300 MB against 258 MB for 550 and 275 small uploads.
- **`SO_RCVLOWAT`** saves 38%. Without it, threads are worse than aiohttp: a thread that is free wakes for
  every packet, while a busy event loop batches by accident. The mark is half of the remaining bytes, at most
  512 KiB, and is dropped after 2 s without progress, so a dead connection's bytes still count for a resume.
- **aiohttp still parses everything else.** After a body has bypassed it, it is fed as many zeros, so the
  connection stays usable. Closing it would cost a handshake per upload.
- **SHA-256 stays.** It is a fifth of the roofline, but BLAKE3's gain was below the noise, and phones
  have SHA-256 in their platform libraries.
- **Handshakes have their own queue.** With 275 clients connecting at once, the slowest status reply
  was 0.63-1.98 s with one queue and 0.10-0.29 s with two (separate runs, load about 58 and 45).

A `BufferedProtocol` on the event loop's TLS was not built: it would keep decryption on one thread and
keep that transport's buffers per connection.

## Result and wrong guesses

At full size (`python -m benchmarks.data_path`) two rounds took **0.39 and 0.46** CPU seconds per update:
above the goal, and 2.3 to 2.7 times the roofline. At a load average of 3 to 36, three rounds took 0.31 to 0.34. No run on an idle machine exists.

| Part | CPU seconds per update |
|---|---|
| Send | 0.14 |
| Validate, hash and spool | 0.10 |
| Receive and decrypt | 0.07 |
| Event loop: handshakes, status, the reduce's output | 0.04 |
| Fold | 0.04 |

- The profile is flat: 45% kernel, 27% libcrypto, 14% interpreter, 7% Numba kernels. libcrypto's share is
  1.7 times its roofline although it has no overhead of ours, which suggests that the load explains much
  of the distance.
- Python's `ssl` moves one 16 KiB record per call and releases the interpreter lock each time, and `futex`
  was 12% of the samples. A lock around each buffer of records was meant to remove that. Its gain is not
  measurable here, and `futex` is still 7% to 14%. One thread per direction was within 7% of two.
- The first full-size run spent 0.05 s per update on the event loop. Planning folds 20 times a second
  over 48 segments was the suspect; planning less often, with two smaller changes, left 0.04 s.
- This kernel has no kernel TLS, which would remove the calls per record and a copy in each direction.
