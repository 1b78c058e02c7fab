# A revocation that waited failed in Node's fetch

**Found by** model testers of operations and of access: with a stopped aggregator, `fetch` failed after 4 s with "bad response". curl got the answer.

**Cause.** The leader sent `100 Continue` every 4 s, and Node's fetch refuses a 100 that it did not request.

**Fix.** `respond_after` sends the bytes of `HTTP/1.1 `, which precede any status, one every 4 s. Python's `http.client` takes 102 or 103 as the final status, and
without any bytes a client with a read timeout of 10 s, which worked with 0.3.0, would fail. No other endpoint sent interim responses. The shipped nginx files do not expose the operator's API.

**No plainer reply works** for a caller that sends one request with a read timeout of 10 s, as the original script of [revoked tokens](B5-revoked-tokens.md) does. A lease lasts 11 to 41 s. With an ordinary held request that script
timed out. A 503 with `Retry-After` needs a caller that repeats, and refuses one that revokes its own token. A 200 with a slow body reports success too early to every caller that reads only the status.

**Tests.** `test_fetch_of_node_gets_the_status_of_a_revocation_that_waits` fails without the fix. The original script passes, also for curl.

**Cost.** A revocation that waits over 4 s closes its connection. If it then fails, the caller sees a closed connection instead of 503, and repeats it.
