"""Messages of the operator API that show who did what: the audit log, and signatures of manifests."""

from typing import Annotated, Literal

import msgspec

from fedlap.protocol.encoding import Count, Message

AUDIT_LOG_PATH = "/operator/v1/audit-log"  # GET ?start=INDEX -> AuditLogPage
# The same for the key holders of a cluster's own operator. It is empty for those of another party.
KEY_HOLDER_AUDIT_LOG_PATH = "/operator/v1/key-holders/audit-log"
# At the key holders.
AUDIT_PAGE_PATH = "/key-holder/v1/audit-log"  # POST AuditPageRequest -> AuditLogPage
AUDIT_MERGE_PATH = "/key-holder/v1/audit-log/merge"  # POST AuditLogPage of another history -> empty
SIGNATURE_PATH = "/operator/v1/jobs/{job_id}/versions/{version}/signature"  # GET -> SignatureReply
# POST FileRequest -> SignatureReply, if the leader's own GGUF export of the version has this digest.
FILE_SIGNATURE_PATH = "/operator/v1/jobs/{job_id}/versions/{version}/files/{digest}/signature"

MatrixType = Literal["Q8_0", "F16", "F32"]
AuditAction = Literal[
    "submit",
    "expire",
    "pause",
    "resume",
    "cancel",
    "revoke",
    "drain",
    "undrain",
    "restore",
    "cdn",
    "sign",
    "key-holder-revoke",
    "key-holder-end-job",
    "key-holder-merge",
]


class Actor(Message, frozen=True):
    role: str
    """The token's role; "service" for the leader's own decision, "host" for a command on a node's host."""
    subject: str
    token_id: str = ""


class AuditEntry(Message, frozen=True):
    unix_seconds: float
    actor: Actor
    action: AuditAction
    target: str
    """A job id, a revocation entry, a node id or the URL of a CDN."""
    detail: str = ""
    revocation_range: tuple[int, int] | None = None
    """For a long revocation: the start and stop index of its entries in the list of revocations."""
    targets: tuple[str, ...] = ()
    """Those entries. Replies and log lines have them, but the stored log does not."""


class AuditPageRequest(Message, frozen=True):
    start: Count = 0


class AuditLogPage(Message, frozen=True):
    entries: tuple[AuditEntry, ...]
    total_count: int


class FileRequest(Message, frozen=True):
    matrix_type: MatrixType | None = None
    has_delta: bool = False
    wait_seconds: Annotated[float, msgspec.Meta(ge=0)] | None = None
    """After this long, the reply `is_pending`. None waits for the result."""


class SignatureReply(Message, frozen=True):
    signature: str | None = None
    """None if the leader still has credentials of format 1, which include no signing key."""
    delta_digest: str | None = None
    delta_signature: str | None = None
    """With `has_delta`: for the content of the delta whose header has `signature`."""
    is_pending: bool = False
    """The leader is still rebuilding the file, so the caller repeats its request."""
