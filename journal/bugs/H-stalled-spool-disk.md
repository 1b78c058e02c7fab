# H: a stalled spool disk blocks the event loop

A lead from [the promise check](../promise-check.md). It is true for updates of up to 1 MiB, but breaks no promise, so nothing changed.

One of two aggregators had its ext4 data directory frozen with `fsfreeze`, under eight clients with rounds of 2 s. One run each:

| Block | Next version after | Next eight after | `cluster status` at the end |
|---|---|---|---|
| 256 x 256 | 2.9 s | 16.4 s | No problem |
| 512 x 512 | 4.2 s | 16.6 s | The aggregator is evicted |
| 1024 x 1024 | 3.1 s | 16.7 s | No problem |

A blocked loop is a paused node to the others. Where only threads block, the clients' uploads stall and move, but
`cluster status` does not name that disk. After the thaw, the job continued and no process had exited.

**Cost.** None, since nothing changed.
