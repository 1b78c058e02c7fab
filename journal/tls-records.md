# TLS records without the interpreter

## Problem

`ssl` moves one record of 16 KiB per call, and releases the interpreter lock for each. A dense update has 3,200 records. Its OpenSSL is also the
system's, and version 3.0 has no vectorised AES-GCM: 3.6 GB/s, against 15.6 in the OpenSSL that `cryptography` bundles. TLS, its socket calls and
the lock's hand-overs were a quarter of an aggregator's CPU time.

## Options

[tls_records.py](experiments/aggregator/tls_records.py) moves 52 MB over the loopback device. CPU ms of the server in three alternating runs,
on four cores of a host with a load average of 45:

| Record loop | Receive | Send |
|---|---|---|
| `ssl`, in Python | 44, 45, 64 | 43, 50, 40 |
| pyOpenSSL, in Python | 32, 32, 42 | 40, 38, 26 |
| **`SSL_read` and `SSL_write` from a kernel** | **25, 23, 20** | **30, 24, 23** |
| The same, with one socket call per 256 KiB through a memory BIO | 16, 29, 37 | 24, 20, 20 |

| Not built | Why |
|---|---|
| Kernel TLS | This kernel lacks it, and many hosts do not load the module |
| The kernel on the `ssl` module's `SSL` structure | Its address needs a guess at a private C structure of CPython, and AES stays slow |
| Own record layer on `AESGCM`, with exported keys | Key updates, alerts and limits would be ours to get right, and it still needs a call per record |
| OpenSSL's read-ahead, for fewer socket calls | `cryptography` does not bind it |

## Choice

pyOpenSSL creates the context and the connection. `transport/tls/session.py` takes the connection's `SSL` pointer, which is its one use of a private
attribute, and calls OpenSSL through `cryptography`'s bindings. `codec/stream_calls.py` repeats `SSL_read` or `SSL_write` for a whole buffer without
the interpreter lock, so the lock around each buffer of records is gone. The limit on tiny records stays, because the kernel counts its calls.

The memory BIO's extra copy cancels its gain within the noise, and bytes that it has read ahead would be invisible to epoll.

In a simulation, this change alone took an aggregator from 207 to 180 CPU ms per dense update ([single-pass-ingest.md](single-pass-ingest.md)).

- Clients, and a node's own requests, still use `ssl`. aiohttp's client takes nothing else.
- A server's OpenSSL now comes with `cryptography`, so its security fixes come with that package and not with the system's.
- The first version imported Numba into the issuer and into every check-in worker, through one helper function's module.
