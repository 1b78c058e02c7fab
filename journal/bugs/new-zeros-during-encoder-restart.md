# A private client paid for zeros while its tokenizer process restarted

**Found by** a model tester of the clients. After one kill of the [child process](E1-template-timing.md), 8 to 10 updates of a tiny model were zeros, and each was charged.

**Cause.** A step that drew an uncached example waited for the restart, which takes seconds. The round then ended without a result, also if earlier steps had finished.

**Fix.** During a restart, the rest of a round draws from the cached examples. The restart runs during all rounds and evaluations, and is suspended between them.
The first evaluation caches one example, also without a held-out chat. Before that call no chat can have caused a kill, so `measure_steps` waits for the restart. No scheduled time depends on a later kill.

**A second fix.** A process that was killed while the client was idle before its first round still caused zeros: the first evaluation timed out on the restart, and counted as having read a chat.
That evaluation now returns no loss and reads no chat, so the round's probe waits for the restart. `after_a_kill_before_the_first_evaluation` fails on 5249fee. One run with real processes logged no zeros, before or after this fix.

**Rejected.** An idle second process needs 0.25 GB on a device that lacks memory. A forked one shares its pages, so the kill would free nothing, and the system would kill both.

**A failed attempt** at the first chat's kill: a prototype kept a second, loaded process from the model's load on, and switched to it. After one unrelated kill the first round had its step within 0.1 s.
If the chat caused the kill, it killed the second process too, and 24 calls of 0.2 s ended without a step. The process held 219 MB of its own during the measurement of the longest step,
which makes a kill for lack of memory more likely, so it was dropped. Encoding the chat in the client's process instead would let a template crash the client depending on that chat.

**What no fix can remove.** A template decides from a chat how much memory the process holds, and so whether a device that is short of memory kills it. The signal does not tell that kill from any other.
A client that skipped or delayed a round after it would show one bit of a chat, so it must upload on time. If the kill comes while the first chat is being encoded, the client has no token to train on until the restart ends,
and only zeros to send (an `xfail` test). It must charge them: the key holders count every update, and a ledger that omitted them would show their number in the time at which the client stops.

The same holds if a change of the chat file during the restart leaves no cached example or no held-out chat that is still valid.

**Tests.** `training/test_encoder_restart.py`. Five of them were run on fae4206 and fail: a call waits for the restart, or the round lacks its examples.
Two `fedlap client` processes with 3,000 chats and the tiny model ran 50 rounds, and one lost its child process. It sent 9 updates of zeros on fae4206, and none now, in one run each.

**A regression,** found by the whole test suite. The restart waited with `select`, which raises for a file descriptor above 1023. `restart_works_with_file_descriptors_above_1023` failed with it.

**Cost.** Rounds during a restart repeat cached examples, possibly only one, and share the processor with the restart. A client with fewer than four chats encodes one in its first evaluation. Not timed. No format changes.
