# Idle check-ins in worker processes

## Problem and roofline

A first check-in cost 1.1 to 1.4 ms on the aggregator's one event loop. `perf` gave 39% to the interpreter, 28% to OpenSSL, 12% to the kernel and 8% to the token's signature.
By themselves, the server's first TLS flight takes 0.25 ms and an Ed25519 verification 0.11 ms. With the kernel's 0.16 ms, four cores could do about 7,700 a second without any interpreter.

## Options

| Option | Result |
|---|---|
| Handshakes and signatures in threads | Three threads sped the TLS flight up 1.7 to 1.9 times, and the signature 3 times. The interpreter's 0.55 ms would stay serial, which limits it to 1,800 a second. Not built further |
| X25519 in place of P-256 | 0.24 ms instead of 0.26. Not adopted |
| Several aggregators on one port (`SO_REUSEPORT`) | The kernel would also spread one client's upload requests over processes. Not built |
| A second port for idle clients | Every firewall and load balancer would need it. Not built |
| **The client marks its handshake, and the aggregator passes the socket to a worker** | Below |

An idle client offers the ALPN name `fedlap-idle` beside `http/1.1`. The aggregator peeks at the ClientHello before it spends anything on TLS.
A worker at nice 10 does the handshake, parses one request and verifies the token's signature. The aggregator still checks the role and the revocations, and writes the reply, so workers hold no state.
A client gains nothing by lying: the mark only lowers its priority. Workers start above 60 marked connections a second, so a small cluster has none. At 150, a restarted aggregator kept 140 a second on an event loop that was [85% busy](million-phones.md#the-aggregators).
When they cannot keep up, the aggregator closes marked connections.

## Results

`benchmarks/check_ins.py` on an idle AMD EPYC host, with four cores for the aggregator and eight for the clients. Three alternating runs, which include the workers' start.

| | One event loop | Workers |
|---|---|---|
| Check-ins per second | 799, 890, 733 | 2,850, 2,776, 2,786 |
| Timeouts | 4 to 7% | 0 |
| CPU ms per check-in | 1.24, 1.12, 1.36 | 1.34, 1.37, 1.36 |
| Of these, on the event loop | all | 0.25 |
| Median ms of another client's request on an open connection; a new one | 10 to 15; 41 to 49 | 1.8 to 1.9; 5.1 to 5.6 |

The goal of 3,000 is missed by 7%. All four cores are busy, and a worker's profile is flat apart from `do_handshake` (43%) and the signature (10%).
The event loop allows 4,000 a second on more cores.

[A storm](experiments/check_in_workers/storm.py) sent 555 check-ins a second for 60 s, a sixth of 200,000, to an aggregator with one core of an overloaded host, beside two jobs of 8 clients with 6 s rounds. One run each:

| | Longest round in the storm | 99th percentile of a new connection | Idle check-ins dropped |
|---|---|---|---|
| One event loop | 6.33 s | 193 ms | 0 |
| Workers | 6.30 s | 83 ms | 14% |

Rounds before the storm took up to 6.35 s. So jobs this small need no workers; a storm beside cohorts of thousands is not measured.

With the OpenSSL of [tls-records.md](tls-records.md), four cores answered 3,011, 3,098 and 3,187 check-ins a second, at 1.18 to 1.26 CPU ms each, while simulations ran on the machine's other cores.
On two cores of a busy host, three alternating runs took 1.36, 1.28 and 1.40 ms before that change, and 1.28, 1.05 and 1.20 after it.
