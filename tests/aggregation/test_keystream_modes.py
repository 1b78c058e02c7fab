"""The keystream does not depend on the cipher mode that the processor selects."""

import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from fedlap.aggregation.masking import keystream


@pytest.mark.parametrize("is_gcm_faster", [False, True])
@pytest.mark.parametrize("start", [0, 3, 5000])
def test_both_modes_give_the_stream_of_ctr_from_counter_two(monkeypatch, is_gcm_faster, start):
    monkeypatch.setattr(keystream, "_IS_GCM_FASTER", is_gcm_faster)
    seed = bytes(range(16))
    expected = (
        Cipher(algorithms.AES(seed), modes.CTR((2).to_bytes(16))).encryptor().update(bytes(start + 999))
    )
    assert keystream.generate_words(seed, start, 999, "u1").tobytes() == expected[start:]
