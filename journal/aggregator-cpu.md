# The aggregator's CPU time per update

The goals for all servers are 0.10 CPU seconds per default update and 0.25 per update of 50 MB. [masked-roofline.md](masked-roofline.md) has the earlier work, and [single-pass-ingest.md](single-pass-ingest.md) the later.

**Every figure comes from a busy machine**, at a load average of 15 to 75 on 32 virtual cores, and includes about 10% for the emulated links.
AES-256-GCM ran at 2.0 GB/s there, against 3.6 when it is idle.

## Roofline

| Step | Rate | Default: 7.8 MB in, 8 MB out | Dense: 50 MB in, 20 MB out |
|---|---|---|---|
| SHA-256 | 1.36 GB/s | 6 ms | 37 ms |
| AES-256-GCM, OpenSSL 3.0 | 2.0 GB/s | 8 | 35 |
| Socket and file copies | 2.3 GB/s, from [aggregator-ingest.md](aggregator-ingest.md) | 7 | 30 |
| Spool write, reused file | 4.7 ms per 50 MB | 1 | 5 |
| Fold | 6.5 ms per 50 MB | 1 | 7 |
| Two handshakes and ten requests | 1.2 and 0.2 ms | 4 | 4 |
| Total | | **27 ms** | **118 ms** |

## Measured

| Run | Aggregators | All servers |
|---|---|---|
| 8 MB in and 8 MB out, 5 Mbit/s, scripted clients: before, at a load of 45, and after, at 15 to 25 | 81-102 ms, 59-61 ms | |
| Default job with 200 clients a round: 3.4 MB in, 1.7 MB out, T = 50 s, one coordinator and key holder | 45 ms | 79 ms |
| `large_blocks.toml` with 76 clients, three rounds and one node of each role, load 55 to 78 | 232 ms, 460 MB | 356 ms |

The first row's runs had different loads, so only the next table isolates the changes. The small cohorts overstate a round's fixed costs: in the
second row half of the aggregator's time was its event loop, at 130 clients. The dense profile is flat: 33% libcrypto, 17% interpreter, 13% socket
and file copies, 7% the fold's kernel, 5% futexes.

## What each change gains by itself

Variants ran side by side on the same updates, with 60 scripted clients of 8 MB each way; CPU ms per update in three rounds.

| Variant | ms | Gain of the change |
|---|---|---|
| **Shipped** | 81, 59, 61 | |
| `small-send-buffer`: the kernel's own tuning | 89, 65, 69 | 10%. A slow link keeps the buffer small, and a thread wakes whenever a third of it is free |
| `eager-threads`: every thread waits for sockets | 84, 59, 63 | Within the noise, also with 150 clients (69, 63, 62 against 72, 60, 62) |
| `small-segments`: up to 32 instead of 8 | 83, 57, 62 | Within the noise |

- Futexes were 13% of the first profile, and I expected the threads' change to remove that from the total. They fell to 7%, and the total did not follow. It
  stays because the spare threads then slept, which leaves a core to the network on a two-core host; that gain is not measured.
- A larger send buffer is taken only while TCP uses under 3% of the memory. A thousand downloads of 1 MiB would otherwise reach the kernel's limit on a host of 8 GB.
- Folding one segment at a time took the fold's share of the profile from 14% to 7%, together with the larger segments.
- In one simulation with shipped clients and few downloads (`experiments/aggregator/data_path.py`), the shipped aggregator took 65 ms, one with all three
  variants and `frequent-folds` 67 ms, and `blake3` 75 ms. So that run resolves nothing below about 10 ms.

The largest gain is not here: a client no longer sends ranges to a busy aggregator ([connection-grants.md](connection-grants.md)). Under overload that cost 40% of its CPU time.

## Not changed

| Option | Why not |
|---|---|
| BLAKE3 as the upload's digest | It would save 4 ms per default update and 27 ms per dense one (computed). WebCrypto, CryptoKit and Android lack it, so every client would carry a second hash |
| AES-128-GCM | 12% faster than AES-256 here, or 1 to 4 ms. Python cannot choose a TLS 1.3 suite |
| One call for many TLS records | The `ssl` module has none, and this kernel has no kernel TLS |
| Not feeding aiohttp zeros for a body that bypassed it | At most 2% of the dense profile, for more use of its private state |
| One keystream per upload for the range check's samples | About 4% of a default update, for a cipher's state per upload |
