# A revocation that waited failed in Node's fetch

**Found by** model testers of operations and of access: with a stopped aggregator, `fetch` failed after 4 s with "bad response". curl got the answer.

**Cause.** The leader sent `100 Continue` every 4 s, and Node's fetch refuses a 100 that it did not request.

**Fix.** `respond_after` sends the bytes of `HTTP/1.1 `, which precede any status, one every 4 s. Python's `http.client` takes 102 or 103 as the final status, and
without any bytes a client with a read timeout of 10 s, which worked with 0.3.0, would fail. No other endpoint sent interim responses. The shipped nginx files do not expose the operator's API.

**Tests.** `test_fetch_of_node_gets_the_status_of_a_revocation_that_waits` fails without the fix. The original script passes, also for curl.

**Cost.** A revocation that waits over 4 s closes its connection. If it then fails, the caller sees a closed connection instead of 503, and repeats it.
