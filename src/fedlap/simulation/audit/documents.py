"""The audit's own reading of the stored JSON documents. It imports nothing from fedlap.protocol."""

import zlib

import msgspec


def decode_document(data: bytes) -> str:
    """Return the JSON text of a blob, which may be compressed."""
    return (data if data.startswith(b"{") else zlib.decompress(data)).decode()


class JobSettings(msgspec.Struct, frozen=True):
    rounds: int
    clients_per_round: int
    local_steps: int
    overlap: bool
    server_learning_rate: float
    kind: str = "training"
    eligibility: dict[str, object] = {}
    periods: tuple[str, ...] = ()


class TensorShape(msgspec.Struct, frozen=True):
    shape: tuple[int, ...]
    rate_factor: float = 1.0


class BlockShape(msgspec.Struct, frozen=True):
    parameter_count: int
    tensors: tuple[TensorShape, ...]


class ModelShape(msgspec.Struct, frozen=True):
    dtype: str
    blocks: tuple[BlockShape, ...]


class GuaranteeDocument(msgspec.Struct, frozen=True):
    epsilon: float
    account: str
    noise_correlation: float
    statistics_share: float
    budget_per_round: float = 1.0
    mean_norm: float = 1.0
    delta: float = 1e-6


class MaskingDocument(msgspec.Struct, frozen=True):
    ring_bits: int
    scale: float
    max_level: int
    clip_level: float
    max_stripes: int
    min_sum_size: int
    noise_multiplier: float
    rate_factor: float
    vector_rate_factor: float = 1.0
    guarantee: GuaranteeDocument | None = None


class JobDocument(msgspec.Struct, frozen=True):
    spec: JobSettings
    layout: ModelShape
    schedule: tuple[int, ...]
    min_updates: int
    masking: MaskingDocument
    quanta: tuple[tuple[float, ...], ...] = ()
    dithers: tuple[tuple[float, ...], ...] = ()
    job_id: str = ""
    origin: str | None = None

    @property
    def guarantee(self) -> GuaranteeDocument | None:
        return self.masking.guarantee

    @property
    def server_learning_rate(self) -> float:
        return self.spec.server_learning_rate * self.masking.rate_factor

    def get_base_version(self, round_number: int) -> int:
        return max(round_number - (2 if self.spec.overlap else 1), 0)


class ChangeDocument(msgspec.Struct, frozen=True):
    block: int
    patch: str
    master: str
    contributors: str
    snapshot: str | None = None


class ManifestDocument(msgspec.Struct, frozen=True):
    version: int
    parent: str
    blocks: tuple[str, ...]
    change: ChangeDocument | None = None
    contributors: str | None = None
    """Of an evaluation's round, which has no change."""

    def get_document_digest(self) -> str:
        """Return that of the contributor list, or for version 0 of the descriptor."""
        return self.change.contributors if self.change else self.contributors or self.parent

    def list_permanent_blobs(self) -> tuple[str, ...]:
        """Return the digests, besides the manifest's own, that a replica needs to hold this version."""
        if self.change is None:
            return (self.get_document_digest(), *self.blocks)
        return (self.change.patch, self.change.contributors, *filter(None, [self.change.snapshot]))


class ContributionDocument(msgspec.Struct, frozen=True):
    client_id: str
    digest: str
    weight: int
    step_count: int
    stripe_count: int = 0


class ContributorsDocument(msgspec.Struct, frozen=True):
    round: int
    base: str
    contributions: tuple[ContributionDocument, ...]


class ReplicaRecord(msgspec.Struct, frozen=True):
    """The references of record.json, or of an index blob."""

    blobs: tuple[str, ...]
    indexes: tuple[str, ...] = ()
