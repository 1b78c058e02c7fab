# The receive path

No check was removed or weakened.

| Test | Change | Why |
|---|---|---|
| `transport/test_server.py`, `client_that_never_reads_its_replies` | Patches `listener.STALL_TIMEOUT_SECONDS` | The constant moved |
| `client/test_cdn.py`, the cache's server | Creates its own `ssl` context | The product's context is now pyOpenSSL's |
| `client/test_links.py`, `transfer_body` | Takes the part size from the tuner | Parts now grow |
| `client/test_links.py`, `short_transfer_is_not_probed` | Also checks the next two transfers | They were probed |
| `docs/vectors/masked.json` | New tags | They use AES. The Python and JavaScript encoders agree on them |
