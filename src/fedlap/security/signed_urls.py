"""Signatures in the format of nginx's secure_link module. See journal/signed-downloads.md."""

import base64
import hashlib
import hmac
from collections.abc import Mapping

from fedlap.protocol.cdn import CDN_DIRECTORY, CdnAccess, CdnSettings
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import ForbiddenError


def create_cdn_access(settings: CdnSettings, unix_seconds: float) -> CdnAccess:
    expires = str(int(unix_seconds) + settings.lifetime_seconds)
    return CdnAccess(settings.url, f"md5={_compute_signature(expires, settings.key)}&expires={expires}")


def compute_key_digest(settings: CdnSettings | None) -> str:
    return compute_digest(settings.key.encode()) if settings else ""


def verify_signed_query(settings: CdnSettings | None, query: Mapping[str, str], unix_seconds: float) -> None:
    if settings is None:
        raise ForbiddenError("signed URLs are disabled; see `fedlap cdn enable`")
    signature, expires = query.get("md5", ""), query.get("expires", "")
    is_well_formed = (signature + expires).isascii() and expires.isdecimal()
    if not (is_well_formed and hmac.compare_digest(signature, _compute_signature(expires, settings.key))):
        raise ForbiddenError("the query lacks `md5` and `expires`, or they do not match the current key")
    if int(expires) < unix_seconds:
        raise ForbiddenError(f"the signature expired at Unix time {expires}")


def _compute_signature(expires: str, key: str) -> str:
    digest = hashlib.md5(f"{expires}{CDN_DIRECTORY} {key}".encode()).digest()
    return base64.urlsafe_b64encode(digest).decode().rstrip("=")
