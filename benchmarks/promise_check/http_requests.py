"""HTTPS requests with the standard library only, one connection each."""

import contextlib
import http.client
import json
import ssl
import time
import tomllib
import traceback
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from fedlap.simulation.history import UploadAnswered
from fedlap.simulation.history_files import HistoryWriter
from fedlap.simulation.results import HostFinished

TIMEOUT_SECONDS = 4.0


class CheckError(Exception):
    """An answer that the protocol does not allow, or a job that is stuck."""


@contextlib.contextmanager
def record_errors(record_directory: Path) -> Iterator[None]:
    """Make an exception fail the run's check."""
    try:
        yield
    except Exception:
        HistoryWriter(record_directory, "error").flush_records(
            HostFinished(time.time(), 0, (traceback.format_exc(),))
        )
        raise


@dataclass(frozen=True)
class Upload:
    round: int
    ticket: str
    digest: str
    data: bytes


class Requester:
    def __init__(self, profile_path: Path) -> None:
        profile = tomllib.loads(profile_path.read_text())
        self.client_id = profile_path.stem
        self.coordinator_urls = profile["coordinator_urls"]
        self._token = profile["token"]
        self._context = ssl.create_default_context(cadata=profile["ca_certificate"])
        self._context.set_ecdh_curve("prime256v1")

    def create_connection(self, url: str, timeout_seconds=TIMEOUT_SECONDS) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(
            urlsplit(url).netloc, timeout=timeout_seconds, context=self._context
        )

    def send_request(
        self, method, url, body=None, headers=(), is_reply_read=True, connection=None
    ) -> tuple[int, bytes]:
        """Return the status and the body. Status 0 means that no reply was read."""
        connection = connection or self.create_connection(url)
        try:
            connection.request(
                method,
                "/" + url.split("/", 3)[3],
                body,
                {"Authorization": f"Bearer {self._token}", **dict(headers)},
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
        self, writer: HistoryWriter, url: str, upload: Upload, extent: slice | None, is_reply_read=True
    ) -> dict:
        """PUT `extent` of the upload, or GET its status if that is None. Record the answer."""
        headers, body = {"Fedlap-Ticket": upload.ticket}, None
        if extent is not None:
            size_bytes, offset, body = len(upload.data), extent.start or 0, upload.data[extent]
            headers |= {
                "Upload-Length": size_bytes,
                "Upload-Offset": offset,
                "Content-Length": size_bytes - offset,
            }
        start_time, method = time.time(), "GET" if extent is None else "PUT"
        status, reply_bytes = self.send_request(
            method, f"{url}/v1/uploads/{upload.digest}", body, headers, is_reply_read
        )
        if status in (0, 503):
            return {}
        # RefusalChecker verifies the first kind of 403, and RawClient the second.
        if status == 403 and b"has ended" in reply_bytes:
            reply = {"status": "job_ended"}
        elif status == 403 and b"not in the cohort" in reply_bytes:
            reply = {"status": "replaced"}
        elif status == 200:
            reply = json.loads(reply_bytes)
        else:
            raise CheckError(
                f"{method} of a round {upload.round} update at {url}: {status} {reply_bytes[:200]!r}"
            )
        if reply["status"] == "received" and reply.get("message"):
            return {"status": "other_received"}  # The aggregator holds another payload of this client.
        identity = (self.client_id, start_time, upload.round, upload.digest)
        answer = "over_budget" if reply.get("reason") == "budget" else reply["status"]
        writer.flush_records(UploadAnswered(time.time(), *identity, url, answer, len(body or b"")))
        return reply
