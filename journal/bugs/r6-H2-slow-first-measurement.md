# H2: a slow first measurement lengthens every round of a private job (K35, open)

**Found by** a model tester, with `leads/slow_first_measurement_lengthens_job`: rounds 20 to 29 took 1.46 times their steps' time. The script still fails.

**Cause.** A private job keeps the schedule of its load. When the bug was found, a probe replaced it beyond a margin of 1.5, and [that showed the chats](r6-new-probe-shows-overdue-call.md).

**No fix keeps the times public.** Take two devices that are 1.45 times slower during the load. On the first, the cause then ends. On the second it also ends, but a call on a chat slows every later measurement by that factor.
They differ only in their chats, so they need the same schedule. But the second measures exactly what a device does whose slowdown lasts.
So a faster schedule for the first device either shows the chat, or is given without evidence to every device, and empties the rounds of those that really are slow.

That also rules out the report's suggestion, two probes that agree. A measurement while no call runs exists only if the calls return, which the chats decide.

**Remedies.** A restart measures again. With `round_seconds`, a measurement does not set a round's length.

**Test.** `test_slow_first_measurement_does_not_lengthen_the_whole_job` is expected to fail.
