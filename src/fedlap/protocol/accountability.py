"""Messages of the operator API that show who did what: the audit log, and signatures of manifests."""

from typing import Literal

from fedlap.protocol.encoding import Message

AUDIT_LOG_PATH = "/operator/v1/audit-log"  # GET ?start=INDEX -> AuditLogPage
SIGNATURE_PATH = "/operator/v1/jobs/{job_id}/versions/{version}/signature"  # GET -> SignatureReply
# POST -> SignatureReply. The caller states that it made the file with this digest from the version.
FILE_SIGNATURE_PATH = "/operator/v1/jobs/{job_id}/versions/{version}/files/{digest}/signature"

AuditAction = Literal[
    "submit", "expire", "pause", "resume", "cancel", "revoke", "drain", "undrain", "restore", "cdn", "sign"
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


class AuditLogPage(Message, frozen=True):
    entries: tuple[AuditEntry, ...]
    total_count: int


class SignatureReply(Message, frozen=True):
    signature: str | None = None
    """None if the leader still has credentials of format 1, which include no signing key."""
