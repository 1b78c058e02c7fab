"""Downloads through a CDN, with signed URLs. See deploy/README.md#cdn."""

from typing import Annotated, Literal

import msgspec

from fedlap.protocol.encoding import Message

CDN_COMMAND_PATH = "/operator/v1/cdn"  # POST CdnCommand -> CdnReply
CDN_DIRECTORY = "/v1/cdn/"
DEFAULT_LIFETIME_SECONDS = 600
MAX_LIFETIME_SECONDS = 86_400

_Url = Annotated[str, msgspec.Meta(pattern=r"^https://[^\s?#{}]*[^\s?#{}/]\Z", max_length=500)]


class CdnCommand(Message, frozen=True, forbid_unknown_fields=True):
    action: Literal["enable", "rotate", "disable"]
    url: _Url | None = None
    lifetime_seconds: Annotated[int, msgspec.Meta(ge=1, le=MAX_LIFETIME_SECONDS)] = DEFAULT_LIFETIME_SECONDS
    """Only "enable" reads this and `url`."""


class CdnSettings(Message, frozen=True):
    url: str
    lifetime_seconds: int
    key: str
    """The secret that the aggregators and the CDN share."""


class CdnReply(Message, frozen=True):
    settings: CdnSettings | None = None
    remaining_seconds: float = 0.0
    """A silent aggregator may accept the former key for this long."""


class CdnAccess(Message, frozen=True):
    """A client's expiring right to download from the CDN."""

    url: str
    query: str


def format_cdn_path(path: str) -> str:
    """Return the CDN's path for the download `path`. A CDN's signature does not cover subdirectories."""
    return CDN_DIRECTORY + path.removeprefix("/v1/").replace("/", "_")
