# New: in a private job, a long chat shifted the client's upload times

**Found by** a model tester of the clients, with `long_chat_delays_private_uploads`: with chats of 800,000 characters, 12 of 36 intervals between commits were over 0.25 s from the public 2 s.

**Cause.** The escaper ran one regular expression with all special tokens in the client's process. It held the interpreter lock for characters times tokens, and stopped the event loop.

**Fix.** It searches for each token with `str.find`, so the lock is held for one linear scan, whatever the token count. With 271 tokens, a million characters take at most
0.05 s in all, and took 0.9 to 1.2 s in one call. Slices of the text, as the report suggested, would still have grown with the token count.

**Test.** `test_escaping_a_long_text_is_not_one_call_that_holds_the_interpreter_lock`. **Script.** It passes unchanged: 0 of 36 intervals, from 1.89 to 2.15 s.

**Cost.** None was measured: the scan is faster than the expression, and gives the same text.

**Not changed.** Tokenising such a chat still takes long, without the lock, and cannot be cancelled. The client sent zeros, on time, in 11 of the script's 40 rounds of 2 s.
A deadline between replies would discard the work, so such a chat would never be trained.
