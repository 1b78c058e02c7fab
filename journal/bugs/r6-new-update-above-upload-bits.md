# New: a plain update could have more bits than `upload_bits`

**Found by** a model tester, from the code. A job with `upload_bits = 2` accepted 16 bits per value, so one update could reserve the spool space of seven.

**Cause.** `UpdateValidator` checks the format, which has four widths. Only the masked scheme also compared the size with the job's.

**Fix.** `PlainScheme.create_validator` refuses a size above that of the job's largest width, as `invalid` with the reason `size`, before any space is reserved. Smaller widths stay valid.
The Python and JavaScript clients of 0.4.0, 0.5.0 and this release take their width from `upload_bits`, where `"auto"` is at most 4 (read in their sources).

**Tests.** `test_plain_update_above_upload_bits_is_invalid` in `tests/aggregator/test_uploads.py`. Two tests there sent 8 and 16 bits to a default job. Their jobs now permit that, and their assertions are unchanged.

**Cost.** A third-party client that ignores `upload_bits` is refused.
