"""Single-use challenges. Only a successful attestation takes memory, and no wall clock matters."""

import hmac
import secrets
import time
from collections import OrderedDict

from fedlap.protocol.errors import ConflictError

LIFETIME_SECONDS = 120


class Challenges:
    def __init__(self) -> None:
        self._key = secrets.token_bytes(32)
        """A restart loses `_used_times`, and with this key every challenge that it protected."""
        self._start_time = time.monotonic()
        self._used_times: OrderedDict[str, float] = OrderedDict()

    def create_challenge(self) -> str:
        return self._append_tag(f"{int(time.monotonic() - self._start_time):08x}{secrets.token_hex(12)}")

    def validate_challenge(self, challenge: str) -> None:
        if not hmac.compare_digest(challenge, self._append_tag(challenge[:32])):
            raise ConflictError("the challenge is not from this issuer, or precedes its restart")
        if time.monotonic() - self._start_time - int(challenge[:8], 16) > LIFETIME_SECONDS:
            raise ConflictError(f"the challenge has expired: it lasts {LIFETIME_SECONDS} s")
        if challenge in self._used_times:
            raise ConflictError("the challenge was used before, so the attestation is a replay")

    def record_use(self, challenge: str) -> None:
        self._used_times[challenge] = now = time.monotonic()
        while next(iter(self._used_times.values())) < now - LIFETIME_SECONDS:
            self._used_times.popitem(last=False)

    def _append_tag(self, content: str) -> str:
        return content + hmac.digest(self._key, content.encode(), "sha256")[:16].hex()
