# An emulated client's repeated upload had another digest

**Found by** the model that measured the [aggregation error](F-aggregation-error.md). In a shortened main job, aggregators refused 4,300 of 21,000 updates with `digest`.

**Cause.** An emulated client drops an update's bytes after one upload, and encodes them again for a retry. The first encoding of a small masked block has zeros in the last run's padding, and the second had synthetic values.
Only widths that include that run differed, and the existing test used a smaller one. Real clients store their bytes.

**Fix.** The second encoding has the zeros too. The same run then had no such refusal.

**Test.** The case of 256 stripes in `payload_releases_its_bytes_after_one_upload_and_can_be_sent_again`, in `tests/fleet/test_emulation.py`, failed before.

**Cost.** None.
