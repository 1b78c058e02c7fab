# Signed URLs for a CDN

## Problem

The nginx cache sends each request's token to an aggregator. A third party's CDN would see tokens that also authorise uploads, and every hit would cost the cluster a request.

## What is signed

| Option | Verdict |
|---|---|
| Each file, on request | Every documented scheme supports it, and a revoked client keeps only the files that it asked for. But a client chooses its jumps itself, so it would ask an aggregator before each download. Not built |
| Each file, in the check-in reply | The jumps are quadratic in the revisions. Not built |
| **One directory, in the check-in reply** | No further request, and one MD5 per reply. The signature also opens later files, but their names are digests that a revoked client is not told |

I first believed that CDNs with MD5 tokens sign only single files, and nearly built the first option. Gcore's
[manual](https://gcore.com/docs/cdn/cdn-resource-options/security/use-a-secure-token/configure-and-use-secure-token) also describes a token for a directory, without its subdirectories.
So the paths are flattened into `/v1/cdn/`. It limits a key to 32 characters, so ours has 128 bits in hexadecimal.
[Bunny's basic tokens](https://docs.bunny.net/docs/cdn-token-authentication-basic) hash the same fields in another order, and are not supported. Clients treat the query as opaque, so another scheme would change only servers.
No commercial CDN was tested. In particular, I could not check that one forwards the query to the origin.

Stock nginx has MD5 and no HMAC. The key comes last, which rules out length extension, and a client chooses no part of the signed text, so it cannot use a collision.

## The key

It is in the replicated record, and reaches aggregators with the leader's view. In the nodes' files, a rotation would need a deployment and restarts.
There is one key at a time: while the CDN has another, clients use the aggregators. A backup omits it, because a restore would bring back a stolen key.

The expiry counts from the check-in's arrival. Counted from the reply, a held check-in would add 25 s to a revoked client's access.

## Limits at the origin

A signature names no client. Signed requests are hashed by path onto four pseudo-clients, each with one running build, 128 open requests and 200 requests a second.
One client can therefore delay the CDN's misses. The others then fall back, and have their own limits.

## Clients

- They trust the public authorities for the CDN only. It gets no token, and its bytes are verified, so existing profiles need no change.
- A cache that sends a corrupt prefix and disconnects spoils the aggregator's continuation. The aggregator then had the latest failure, so the client returned to the cache, without end.
  A download now stays at the aggregators after the caches have failed it. The descriptor has no failure count, so the Python client always gets it from an aggregator.

## Measurements

`tests/client/test_cdn.py`, with nginx 1.22 on loopback and three busy cores. 16 clients received 13.9 MB in four rounds, and the aggregators sent 0.90 MB: 93.5% came from the cache in both runs, and 93.75% is the maximum.
With blocks 15 times as large, they received 207 MB, and 93.7% came from the cache.

The fault comes before a second client joins a job of three rounds. There was one run each.

| Cache | Seconds to the job's end |
|---|---|
| Purged | 1.6 |
| Corrupt files | 1.4 |
| Stopped | 1.7 |
| With the previous key | 0.7 |
| Paused, so that it accepts connections and never answers | 12.7 |

A client tries a failed cache again after four stall timeouts, so a silent one can cost a stall timeout in every round. `fedlap cdn disable` ends that.
