"""Messages of a link probe. Every request is a POST."""

from typing import Annotated

import msgspec

from fedlap.protocol.encoding import Identifier, Message, Seconds

PROBE_PATH = "/node/v1/probe"  # Served by aggregators and followers: ProbeRequest -> ProbeReply
SAMPLE_PATH = "/node/v1/probe/sample"  # Served by aggregators and key holders: SampleRequest -> zero bytes
HANDOVER_PATH = "/node/v1/probe/handover"  # Served by replicas: HandoverRequest -> empty

PADDING = "0" * 2048
"""Exceeds an MTU of 1,500 bytes. After a failed path MTU discovery, a link delivers only smaller messages."""

_SampleSize = Annotated[int, msgspec.Meta(ge=0, le=2**34)]


class SampleRequest(Message, frozen=True):
    size_bytes: _SampleSize
    padding: str = ""


class ProbeRequest(Message, frozen=True):
    """Fetch a sample from all targets at once."""

    aggregator_urls: dict[str, str] | None
    """The targets by node id. None stands for the key holders, whose addresses every node has."""
    size_bytes: _SampleSize
    timeout_seconds: Seconds
    remote_sizes: dict[str, _SampleSize] = msgspec.field(default_factory=dict)
    """In place of `size_bytes`, by target at another site."""
    is_padded: bool = False
    """Whether padded requests follow the sample of an aggregator. They always follow a key holder's."""


class LinkResult(Message, frozen=True):
    seconds: float
    """Of the sample, but at least the timeout if the first padded request after it had no reply."""
    error: str | None = None
    lacks_jumbo_reply: bool = False
    """Only the largest padded request had no reply. Without `error`, the link may just be slow."""


class ProbeReply(Message, frozen=True):
    results: dict[str, LinkResult]
    """By the target's node id."""


class HandoverRequest(Message, frozen=True):
    """`leader_id` is to resign if it still leads. Any other replica passes the request on to it."""

    leader_id: Identifier
    successor_id: Identifier | None = None
    """The replica with better links, which campaigns first."""
