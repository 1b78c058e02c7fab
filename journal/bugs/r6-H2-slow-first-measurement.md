# H2: a slow first measurement lengthens every round of a private job (K35, open)

**Found by** a model tester, with `leads/slow_first_measurement_lengthens_job`: rounds 20 to 29 took 1.46 times their steps' time. The script still fails.

**Cause.** A private job keeps the schedule of its load. When the bug was found, a probe replaced it beyond a margin of 1.5, and [that showed the chats](r6-new-probe-shows-overdue-call.md).

**No fix keeps the times public.** Take two devices that are 1.45 times slower during the load. On the first, the cause then ends. On the second it also ends, but a call on a chat slows every later measurement by that factor.
They differ only in their chats, so they need the same schedule. But the second measures exactly what a device does whose slowdown lasts.
So a faster schedule for the first device either shows the chat, or is given without evidence to every device, and empties the rounds of those that really are slow.

That also rules out the report's suggestion, two probes that agree. A measurement while no call runs exists only if the calls return, which the chats decide.

**Remedies.** A restart measures again. With `round_seconds`, a measurement does not set a round's length.

**Test.** `test_slow_first_measurement_does_not_lengthen_the_whole_job` is expected to fail.

## No signal can renew the pace

The argument holds for a change in either direction, within a job or between jobs. It has three premises:

1. On one device, the public times are the same for any chats, also if a call on them is slow or hangs.
2. A call runs in the client's process. It can compute for any time and with any load, and the library cannot stop native code.
3. The client observes its speed only by running code. A call's load can slow that code as much as another cause does.

Let a private round have started, and compare four runs. In A and B, another cause then slows the device by a factor `k`.

| Run | The device | The call on chats | A measurement gives |
|---|---|---|---|
| A | Slows down | Returns | `k` |
| B | Slows down | Hangs, with a load that adds little | `k` |
| C | Keeps its speed | Hangs, with a load that makes up the same total | `k` |
| D | Keeps its speed | Returns | 1 |

A and B have the same public times by premise 1, and so have C and D. B and C have the same by premise 3: each shows a running call and the same measurements.
So A has the times of D, and the pace ignores the slowdown. For a speed-up, exchange the roles: in A and B the device stays slow, and in C and D it recovers.
Skips, charges and requests are public too, so the client cannot withdraw or warn the operator either.

A fix must therefore break premise 2 or 3:

| Candidate | Why it fails |
|---|---|
| Measure at a job's load, while idle, or after a fixed delay | By premise 2 a call can outlast any delay. Waiting for the call shows it |
| The same, only for the shipped trainer | Its cancelled call ends after a time that grows with the slowdown or a suspension, and only a client with chats has such a call. A long delay makes the leak rare, not absent, and helps no running job. Not built |
| The thread's processor time in a benchmark of the library's | Tried with matrix products on one core of a shared server, as the median of nine. They took 69 ms alone, 77 ms beside a call that streams memory, and 88 ms beside a busy process, where the elapsed time was 184 ms. So it depends on the call, and misses most of the slowdown |
| Subtract the call's processor time | That omits caches, memory bandwidth, accelerators and heat. Any remainder decides a threshold for some device |
| The system's clock rate, load average or thermal state | The call changes each of them |
| The fleet's pace, or a value of the operator's | These are public, and say nothing of this device. `round_seconds` is such a value |
| Measure again while no private round has started | That is safe, but a client that has trained gains nothing |
| Train in a child process, and kill it at a public time | This breaks premise 2, so it would be a fix, heat aside. But a `Trainer` is an object of the application's process, which need not survive pickling or a fork. It needs another interface |

A restart has the effect of the last row. The operator sees it, so the library cannot restart in response to a round without a result, which a chat can cause.
