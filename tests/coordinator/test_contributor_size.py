"""What a counted update adds to the history."""

import random

from msgspec.structs import replace

from fedlap.coordinator.commit.preparer import compress_contributors, encode_contributors
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.manifest import Contribution, ManifestChain, decode_contributors
from tests.support.masking import MaskedJob


def test_contributor_with_a_random_id_costs_under_64_bytes():
    generator, chain = random.Random(0), ManifestChain(encode_message(MaskedJob().descriptor))
    chain.digests.append("0" * 64)
    items = [
        Contribution(
            client_id=client_id,
            digest=generator.randbytes(32).hex(),
            weight=1,
            step_count=generator.randint(1, 16),
            bits=24,
            envelope_digest=generator.randbytes(32).hex(),
            stripe_count=generator.randint(1, 4),
        )
        for client_id in sorted(generator.randbytes(12).hex() for _ in range(6500))
    ]
    data = compress_contributors(chain, items)
    assert len(data) / len(items) < 64
    assert list(decode_contributors(data).contributions) == [
        replace(item, envelope_digest=None) for item in items
    ]
    assert list(decode_contributors(encode_contributors(chain, items)).contributions) == items
