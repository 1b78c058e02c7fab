# The cost of a connection and of a request

## Problem

After a failover, about 3,000 invited clients open a TLS connection to the new leader at the same moment.
It has verified none of their tokens. All of that work runs before the leader can announce anything to
the last client. Afterwards it holds one long poll per client.

## Measurements

`python -m journal.experiments.transport_costs` sends 3,000 clients with distinct tokens to a server with
an empty check-in handler, and undoes one choice at a time. Figures are server CPU time, three alternating
runs each, on an AMD EPYC with OpenSSL 3.0.19 and Python 3.11. The machine was busy (load 35-65 on 32 cores).

| Variant | First request, with handshake and token check (ms) | Later request (ms) |
|---|---|---|
| The product | 1.01, 0.95, 1.12 | 0.14, 0.12, 0.14 |
| Client with Python's default TLS context | 3.54, 3.03, 3.85 | 0.14, 0.14, 0.14 |
| RSA-2048 certificate instead of P-256 | 1.38, 1.14, 1.22 | 0.14, 0.14, 0.14 |
| Two session tickets, OpenSSL's default | 1.12, 1.27, 1.14 | 0.11, 0.14, 0.13 |
| No cache of verified tokens | 1.02, 1.21, 1.04 | 0.36, 0.38, 0.36 |

A held request costs 61 KiB of resident memory, so 3,000 cost 180 MiB.

## What we got wrong

We expected the certificate's algorithm to dominate, and chose P-256 for that reason. It saves about
0.2 ms. The first measurement was 3.8-4.6 ms per new connection, whatever the certificate.

An in-memory handshake put 3.4 ms of that in the server's first flight, and setting P-256 as the key
exchange group on both sides cut it to 0.37 ms. We blamed X25519, OpenSSL's usual default, and restricted
the server to P-256. That was wrong too: with X25519 set explicitly the same flight took 0.30 ms. Parsing
the ClientHello showed that the default context of this Python build offers a P-384 key share, and a
server takes the share that it is offered.

| Client offers | Server accepts | Server handshake, in memory (ms) | Extra round trip |
|---|---|---|---|
| P-384 | any | 3.5 | no |
| P-384 | P-256 only | 0.55 | yes |
| P-256 | any | 0.38 | no |
| X25519 | any | 0.22-0.30 | no |

## Choice

The client offers P-256, and the server accepts any group. Restricting the server would cost a round trip
to every phone that offers X25519. The client does not offer X25519 alone, because Python can set only one
group, and a TLS 1.2 peer such as a cache needs the certificate's curve in that list.

Session tickets stay off: no client of ours resumes a session, and a new leader could not decrypt the old
leader's tickets anyway. The gain, about 0.15 ms, is close to the noise.

3,000 new connections still cost about 3 s of one core at this load. Holding idle connections to the
followers would move that off the failover, at 61 KiB per client on each of them. It was not built.
