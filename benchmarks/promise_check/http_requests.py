"""HTTPS requests with the standard library only, one connection each."""

import http.client
import json
import ssl
import time
import tomllib
from pathlib import Path
from urllib.parse import urlsplit

from benchmarks.promise_check.records import Recorder

TIMEOUT_SECONDS = 4.0


class Requester:
    def __init__(self, profile_path: Path) -> None:
        profile = tomllib.loads(profile_path.read_text())
        self.coordinator_urls = profile["coordinator_urls"]
        self._token = profile["token"]
        self._context = ssl.create_default_context(cadata=profile["ca_certificate"])
        self._context.set_ecdh_curve("prime256v1")

    def send_request(self, method, url, body=None, headers=(), is_reply_read=True) -> tuple[int, bytes]:
        """Return the status and the body. Status 0 means that no reply was read."""
        parts = urlsplit(url)
        connection = http.client.HTTPSConnection(parts.netloc, timeout=TIMEOUT_SECONDS, context=self._context)
        try:
            connection.request(
                method, parts.path, body, {"Authorization": f"Bearer {self._token}", **dict(headers)}
            )
            if not is_reply_read:
                return 0, b""
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def send_upload(
        self, recorder: Recorder, url: str, update: dict, extent: slice | None, is_reply_read=True, **fields
    ) -> dict:
        """PUT `extent` of an "update" record, or GET its status if that is None. Record the answer."""
        headers, body = {"Fedlap-Ticket": update["ticket"]}, None
        if extent is not None:
            size_bytes, offset, body = len(update["data"]), extent.start or 0, update["data"][extent]
            headers |= {
                "Upload-Length": size_bytes,
                "Upload-Offset": offset,
                "Content-Length": size_bytes - offset,
            }
        sent_at, method = time.time(), "GET" if extent is None else "PUT"
        url = f"{url}/v1/uploads/{update['digest']}"
        status, reply_bytes = self.send_request(method, url, body, headers, is_reply_read)
        if status != 200:
            if status not in (0, 503):
                recorder.write_record("failure", detail=f"{method} {url}: {status} {reply_bytes[:200]!r}")
            return {}
        reply = json.loads(reply_bytes)
        identity = {key: update[key] for key in ("client", "round", "digest")}
        recorder.write_record("answer", sent_at=sent_at, **identity, **reply, **fields)
        return reply
