"""Offline verification of an export's content and of the cluster that it came from."""

import time
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from fedlap.aggregation.sizing.planning import describe_privacy
from fedlap.model import provenance
from fedlap.operations.exports.export_statements import verify_statement
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.security.certificates import load_certificates
from fedlap.security.manifest_signatures import Signer, get_fingerprint, verify_manifest_signature


@dataclass(frozen=True)
class Verification(provenance.VerifiedExport):
    privacy: str
    signer: Signer | None
    """None if the export is unsigned."""
    is_origin_trusted: bool
    """The signer belongs to one of the given authorities, and has checked the content that it signed."""
    is_authority_checked: bool
    """The first of these two. Anybody can sign with an authority of their own."""


def verify_export(
    directory: Path, trusted_authorities: str | None = None, received_at: datetime | None = None
) -> Verification:
    """Raise IntegrityError unless the files, the privacy statement and any signature match the manifests.

    `directory` may also be an exported GGUF file or delta.
    With `trusted_authorities`, which is PEM text, a coordinator of one of them must have signed the export,
    with a certificate that had not expired when the caller got it, at `received_at` or by default now.
    """
    chain, signature = provenance.read_provenance(directory), provenance.read_signature(directory)
    digest = provenance.compute_signed_digest(chain.head_digest, provenance.read_file_digest(directory))
    signer = None if signature is None else verify_manifest_signature(signature, digest)
    if trusted_authorities is not None:
        _require_trusted_signer(signer, trusted_authorities, received_at)
    verify_statement(chain, provenance.read_statement(directory), is_signed=signature is not None)
    is_content_checked = signer is not None and (signer.is_file_rebuilt or digest == chain.head_digest)
    return Verification(
        **vars(provenance.verify_export(directory)),
        privacy=describe_privacy(chain.descriptor),
        signer=signer,
        is_origin_trusted=trusted_authorities is not None and is_content_checked,
        is_authority_checked=trusted_authorities is not None,
    )


def _require_trusted_signer(
    signer: Signer | None, trusted_authorities: str, received_at: datetime | None
) -> None:
    fingerprints = [get_fingerprint(each) for each in load_certificates(trusted_authorities)]
    if not fingerprints:
        raise InvalidInputError("the trusted authorities are empty")
    if signer is None:
        raise IntegrityError("the export is unsigned, so its origin is unknown; export the version again")
    if signer.authority_fingerprint not in fingerprints:
        raise IntegrityError(
            f"the signer's authority {signer.authority_fingerprint} is not a trusted one; "
            "after a rotation, the cluster's authorities.pem also has the former ones that were not stolen"
        )
    if (received_at.timestamp() if received_at else time.time()) > signer.expiry_unix_seconds:
        expired_at = datetime.fromtimestamp(signer.expiry_unix_seconds, UTC)
        raise IntegrityError(
            f"the signer's certificate expired on {expired_at:%F}, "
            "and whoever has its key can backdate a signature: export the version again, or if you have had "
            "this copy since an earlier date, give that date with --received"
        )
