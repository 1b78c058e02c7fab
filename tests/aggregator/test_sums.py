import random

import numpy as np
import pytest

from fedlap.aggregation.masking.metadata import UpdateTerms
from fedlap.aggregation.masking.partial_sums import add_encoded_sums, encode_sums
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.aggregator.upload.accumulator import FOLD_BATCH_SIZE, create_segments, plan_fold
from fedlap.aggregator.upload.spool import Spool, SpooledUpload
from fedlap.protocol.errors import InvalidInputError


@pytest.mark.parametrize("dtype", [np.uint16, np.uint32])
def test_sums_with_another_version_or_size_are_refused(dtype):
    encoded = bytes(encode_sums(np.arange(4, dtype=dtype), 1))
    for malformed in (b"", b"\x02" + encoded[1:], encoded[:-2], encoded + bytes(8)):
        with pytest.raises(InvalidInputError):
            add_encoded_sums(np.zeros(4, dtype), malformed)


async def test_sum_depends_only_on_the_selection(leader, tmp_path):
    """Uploads arrive in random pieces while segments fold their prefixes and answer other selections."""
    generator, parameter_count = random.Random(1), 600_001
    await leader.start_job(parameter_count, "job-2", upload_bits=16)
    payloads = {}
    for seed in range(2 * FOLD_BATCH_SIZE):
        payload = leader.encode_update(
            "client",
            1,
            np.zeros(parameter_count, np.float32),
            width=generator.choice(leader.scheme.widths[:2]),
        )
        validator = leader.scheme.create_validator(
            UpdateTerms(round=1, base_digest=leader.get_base_digest(1)), len(payload)
        )
        digest = hash_update(payload).digest
        payloads[SpooledUpload(Spool(tmp_path, 0), f"client-{seed}", digest, len(payload), validator)] = (
            payload
        )
    segments = create_segments(leader.scheme.count_sums(parameter_count), leader.scheme)
    live_uploads, has_folded_prefix = list(payloads), False
    for step in range(600):
        upload, segment = generator.choice(live_uploads), generator.choice(segments)
        offset = upload.received_bytes
        upload.write(offset, memoryview(payloads[upload])[offset : offset + generator.randrange(200_000)])
        if step % 100 == 99 and upload.contribution is None:
            upload.is_discarded = True
            live_uploads.remove(upload)
        if (planned := plan_fold(segment, live_uploads)) is not None:
            assert not any(each.is_discarded for each in planned)
            has_folded_prefix |= any(each.contribution is None for each in planned)
            segment.set_uploads(planned)
        if step >= 300 and step % 5 == 0:  # A selection empties the next batch, so the first steps have none.
            selection = frozenset(
                each for each in live_uploads if each.contribution and generator.random() < 0.9
            )
            expected = np.zeros(segment.stop - segment.start, leader.scheme.sum_dtype)
            leader.scheme.fold_updates(expected, segment.start, [payloads[each] for each in selection])
            np.testing.assert_array_equal(segment.read_sums(selection, segment.start, segment.stop), expected)
    assert has_folded_prefix
    for upload in payloads:
        upload.close()
