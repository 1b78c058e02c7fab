# Measuring a client's upload rate

## Problem

A client stops training so that its upload ends at the deadline. An estimate that is too high loses the whole
update. One that is too low loses steps, and can stop the client from training at all.

## Options

`journal/experiments/upload_rate.py` sends 260 kB over a 500 kB/s `tbf` link, three times with a prompt answer
and three times with the answer held for 1 s, as a frozen aggregator holds it. The figures are estimate / link
rate, on a busy machine. Headers and acknowledgements share the link, so 0.93 is the true value.

| The clock stops at | Prompt answer | Held answer |
|---|---|---|
| The last write | 4.3, 532, 571 | 738, 851, 767 |
| The answer | 0.93, 0.93, 0.93 | 0.33, 0.34, 0.34 |
| The last TCP acknowledgement (`TCP_INFO`), or the answer if it is seen first | 0.94, 0.94, 0.93 | 0.93, 0.93, 0.93 |

The whole update fits in the socket's buffer, so writes measure nothing. Acknowledgements were chosen. They
also give two things that neither other option can: a sample from an upload that was cut or cancelled, which is
exactly the upload that corrects an optimistic estimate, and a stall detector that does not fire while a slow
link drains its buffer.

The socket is polled at a tenth of the elapsed time, so the cost does not grow with the upload. A TCP proxy near
the device would still inflate the estimate by the size of its buffer; that was not measured.

## Related decisions

- An abandoned upload resets its connection. After a normal close the kernel would keep sending the queued
  bytes, in competition with the retry.
- aiohttp repeats a `PUT` by itself when a pooled connection breaks, at the old offset. The body is marked as
  consumed to prevent that.
- A pessimistic estimate prevents the round that would correct it. After three skipped rounds in a row the
  client drops its estimates.
