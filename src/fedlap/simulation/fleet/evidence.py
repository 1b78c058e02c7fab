"""The record of an encoded update, from which the audit can compute its contribution to a version."""

import time
from pathlib import Path

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.masked_encoder import MaskedEncoder
from fedlap.aggregation.masking.masked_format import get_sum_offset
from fedlap.aggregation.masking.metadata import UpdateMetadata
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.client.interfaces import UpdatePayload
from fedlap.codec.kernels import Buffer, Floats
from fedlap.simulation.audit.privacy import SAMPLE_STOP, compute_chi_squared
from fedlap.simulation.audit.sampling import UploadOrder
from fedlap.simulation.history import UpdateCreated, UpdateMasking, get_payload_directory, get_sample_path

_MASK_BYTE_COUNT = 12


class Encoding:
    """How a payload was made. `leading_bytes` has its prefix and at least one chunk."""

    def __init__(
        self, encoder: MaskedEncoder, secret: bytes, leading_bytes: Buffer, seed: int | None = None
    ) -> None:
        self.encoder, self.secret, self.seed = encoder, secret, seed
        self.masking = UpdateMasking(
            encoder.header.time_share,
            encoder.levels_per_unit,
            compute_chi_squared(bytes(leading_bytes[:SAMPLE_STOP])),
            bytes(leading_bytes[get_sum_offset(0, encoder.header.ring_bits) :][:_MASK_BYTE_COUNT]),
            encoder.header.norm_factor,
            encoder.set_index,
        )


class PayloadArchive:
    """Encodes updates that cannot be generated again, and stores them for the audit."""

    def __init__(self, history_directory: Path) -> None:
        self._directory = get_payload_directory(history_directory)
        self._directory.mkdir(parents=True, exist_ok=True)
        self._encodings: dict[str, Encoding] = {}

    def encode_update(
        self,
        order: UploadOrder,
        scheme: MaskedScheme,
        metadata: UpdateMetadata,
        secret: bytes,
        delta: Floats,
    ) -> bytearray:
        encoder = scheme.create_encoder(metadata, secret)
        data = encoder.encode_update(delta)
        (path := self._directory / hash_update(data).digest).write_bytes(data)
        delta[order.find_positions(order.list_value_indices(order.error_chunks))].tofile(
            get_sample_path(path)
        )
        self._encodings[path.name] = Encoding(encoder, secret, data)
        return data

    def pop_encoding(self, payload: UpdatePayload) -> Encoding | None:
        return self._encodings.pop(payload.digest, None)


def describe_update(
    client_id: str, metadata: UpdateMetadata, payload: UpdatePayload, encoding: Encoding
) -> UpdateCreated:
    return UpdateCreated(
        *(time.time(), client_id, metadata.terms.round, payload.digest, metadata.terms.base_digest),
        *(metadata.width, payload.size_bytes, metadata.step_count, metadata.weight),
        secret=encoding.secret,
        masking=encoding.masking,
        seed=encoding.seed,
        token_share=metadata.statistics.token_share,
        loss_difference=metadata.statistics.loss_difference,
    )
