# A template's huge output showed a digit in the reported pace

**Found by** a model tester of privacy, in the [fixed schedule](E1-template-timing.md). A template that appends 900,000 characters for one digit raised a client's
largest `finished_pace` by 66 to 252 ms, against 6 to 19 ms without that digit.

**Cause.** The client's process converted and cached 225,000 windows, which held the interpreter lock. The pace included the delay of the round's last timer.

**Fix.** The child process returns at most 512 windows per segment of 16 replies, and the client logs the omission. The cache holds at most 4,096 examples, which
matters only below a `max_length` of 256. A scheduled round ends, for the pace, at its scheduled time.

**Tests.** `test_client_process_receives_a_bounded_number_of_windows` and `test_delay_of_the_event_loop_at_the_end_of_a_round_is_not_in_the_pace` failed before the fix.
The cache's limit has no test.

**The original script** passes. In two runs the largest excesses were 3 to 12 ms with the digit, and 4 to 14 ms without it.

**The same mistake at a round's start.** The pace included the real time of the corrections, which the trainer's thread can delay through the interpreter lock. It now counts their scheduled time and that of the probe.
`test_delay_of_a_correction_is_not_in_the_pace` fails on fae4206. The pace thus omits the event loop's own milliseconds between those calls.

**What is left.** The times of requests still show delays of the event loop, as part of the [device's load](E1-template-timing.md). What an operator can read from many delays of milliseconds was not measured.

**Cost.** A private job omits the windows beyond 512 for each 16 replies, and the client logs that. The cache holds at most 4,096 examples. Not timed.
