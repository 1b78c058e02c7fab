"""What describes an update besides its values."""

from dataclasses import dataclass, field

from fedlap.protocol.privacy import FULL_NORM_FACTOR
from fedlap.protocol.statistics import ClientStatistics


@dataclass(frozen=True, kw_only=True)
class UpdateTerms:
    """What an assignment fixes of an update."""

    round: int
    base_digest: str


@dataclass(frozen=True, kw_only=True)
class UpdateMetadata:
    """What a client adds to the values of an update."""

    terms: UpdateTerms
    width: int
    """The number of stripes that the client sends."""
    step_count: int
    weight: int
    """These two depend on the client's examples, so no payload holds them."""
    allowed_step_count: int | None = None
    """The steps that the deadline allowed, or would have with more examples. None is local_steps."""
    norm_factor: int = FULL_NORM_FACTOR
    """That for which the client has paid."""
    credential: str = field(default="", repr=False)
    statistics: ClientStatistics = field(default_factory=ClientStatistics)
