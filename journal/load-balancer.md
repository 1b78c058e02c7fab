# A load balancer that follows DNS

## Problem

The manual tells operators to keep a replaced machine's name. nginx resolves the names in an `upstream` block once, so
clients got 502 from the new machine until a reload.

## Options

| Option | Cost |
|---|---|
| `resolve` in the `upstream` block | Needs nginx 1.27.3. Debian 12 has 1.22, where the file would not load |
| A `stream` hop that resolves per connection | Keeps connection reuse, but needs another module and twice the descriptors |
| Resolve only after a 502, with `error_page` | A streamed upload cannot be replayed |
| Tell operators to reload | The default stays wrong |
| A variable in `proxy_pass`, with `resolver` | Chosen. One TLS handshake per request to a node |

Only the last was built. Its test moves a node between two loopback addresses through a DNS server of its own. The cost
of the handshakes was not measured; the file says how to restore connection reuse. The download cache keeps its
`upstream` block, because it needs the consistent hash, and clients bypass a cache that fails.

A server's idle timeout rose from 75 to 620 s, above the 600 s of Google Cloud's balancer. The connection of a phone that
vanishes now stays eight times as long.
