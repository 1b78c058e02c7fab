"""CPU ms to spool and to fold one masked update with noise, without TLS. It also runs under 0.4.0."""

import hashlib
import os
import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedlap.aggregation import create_scheme
from fedlap.aggregation.masking.range_check import RangeSampler
from fedlap.aggregation.schemes.scheme import UpdateMetadata, UpdateTerms
from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.aggregator.upload.accumulator import create_segments
from fedlap.aggregator.upload.spool import Spool, SpooledUpload
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout
from fedlap.protocol.privacy import PrivacyPolicy

UPDATE_COUNT, BUFFER_BYTES = 8, 7 * 2**17
layout = ModelLayout("synthetic", "bfloat16", 0.02, (BlockLayout("block", 10**8, ()),) * 2)
plain_job = create_descriptor("job", JobSpec(rounds=20, clients_per_round=2000), layout)
terms = UpdateTerms(round=1, base_digest="0" * 64)
for stripe_count in (8, 52):
    job = add_masking(plain_job, PrivacyPolicy(), replace(BLANK_KEY, public_key="42" * 32))
    job = replace(job, masking=replace(job.masking, min_stripes=stripe_count, max_stripes=stripe_count))
    scheme = create_scheme(job, "0" * 64)
    metadata = UpdateMetadata(terms=terms, width=stripe_count, step_count=1, weight=1)
    delta = np.ones(get_block_values(job, 0).count, np.float32)
    payload = memoryview(scheme.create_encoder(metadata, os.urandom(32)).encode_update(delta))
    digest = hashlib.sha256(payload).hexdigest()
    if job.format_version >= 5:
        from fedlap.aggregation.schemes.update_hash import hash_update

        digest = hash_update(payload).digest
    spool, size, samples = Spool(Path(tempfile.gettempdir()), 0), len(payload), []
    for _ in range(5):
        uploads = [
            SpooledUpload(spool, "", digest, size, scheme.create_validator(terms, size), RangeSampler(b"key"))
            for _ in range(UPDATE_COUNT)
        ]
        times = [time.thread_time()]
        for upload in uploads:
            for offset in range(0, size, BUFFER_BYTES):
                upload.write(offset, payload[offset : offset + BUFFER_BYTES])
            assert upload.contribution is not None
        times.append(time.thread_time())
        for segment in create_segments(scheme.count_sums(10**8), scheme):
            segment.set_uploads(frozenset(uploads))
        samples.append(1000 * np.diff([*times, time.thread_time()]) / UPDATE_COUNT)
        for upload in uploads:
            upload.close()
    print(
        f"format {job.format_version}, {size / 1e6:.0f} MB: spool, fold", np.median(samples, axis=0).round(1)
    )
