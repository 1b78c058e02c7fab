"""The JavaScript client's update passes a range check that sums every word."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from fedlap.aggregation.masking.masked_format import MaskedHeader
from fedlap.aggregation.masking.range_check import sample_mask
from fedlap.protocol.encoding import encode_message
from tests.aggregation.test_range_buckets import PARAMETER_COUNT, create_job
from tests.support.masking import BASE_DIGEST, create_range_query

pytestmark = pytest.mark.skipif(shutil.which("node") is None, reason="needs Node.js")

ENCODER_URL = (Path(__file__).parents[2] / "examples/javascript/masked.mjs").as_uri()


@pytest.mark.parametrize("clients_per_round", [2, 20])
def test_update_with_buckets_passes(clients_per_round):
    job = create_job(clients_per_round=clients_per_round)
    fields = {"stripeCount": job.masking.max_stripes, "timeShare": 16, "round": 1, "baseDigest": BASE_DIGEST}
    script = f"""
        import {{ encodeMaskedUpdate }} from {json.dumps(ENCODER_URL)};
        const descriptor = {encode_message(job.descriptor).decode()};
        const chain = {{ descriptor, descriptorDigest: "{job.digest}" }};
        const delta = Float32Array.from({{ length: {PARAMETER_COUNT} }}, (_, index) => Math.sin(index));
        process.stdout.write(encodeMaskedUpdate(delta, {json.dumps(fields)}, chain, ""));
    """
    payload = subprocess.check_output(["node", "--input-type=module", "--eval", script])
    query, content = create_range_query(payload, "0" * 64), job.open_envelope(payload)

    assert (header := MaskedHeader.parse(payload)).has_buckets
    assert sample_mask(header, query.seed, content, 0).is_in_range(query, job.masking)
