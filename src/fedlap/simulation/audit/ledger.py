"""The announced versions of a run, joined with the documents that the replicas hold."""

from dataclasses import dataclass

import msgspec

from fedlap.simulation.audit.documents import ContributorsDocument, JobDocument, ManifestDocument
from fedlap.simulation.history import ManifestAccepted, ReplicaInspected, UpdateCreated
from fedlap.simulation.history_files import History

MISSING_EVIDENCE = "evidence"


class Violation(msgspec.Struct, frozen=True):
    promise: str
    """One of P1 to P6, or MISSING_EVIDENCE for a check that the records do not allow."""
    detail: str


@dataclass(frozen=True)
class Version:
    digest: str
    manifest: ManifestDocument
    contributors: ContributorsDocument | None
    """None for version 0."""


@dataclass(frozen=True)
class Ledger:
    descriptor_text: str
    job: JobDocument
    versions: list[Version]
    """From version 0 up to the first one that no phone accepted or whose documents no replica holds."""
    updates: dict[tuple[str, str], UpdateCreated]
    """Every payload that a phone created, by client id and digest."""

    def list_rounds(self) -> list[tuple[int, ContributorsDocument]]:
        return [(number, item.contributors) for number, item in enumerate(self.versions) if item.contributors]


def find_announcements(history: History) -> dict[int, ManifestAccepted]:
    """Return the earliest record of each version."""
    return {record.version: record for record in reversed(history.get_records(ManifestAccepted))}


def load_ledger(history: History) -> Ledger | None:
    """Return None unless version 0 was announced and a replica holds it."""
    documents: dict[str, str] = {}
    for replica in history.get_records(ReplicaInspected):
        documents |= replica.documents
    announcements = find_announcements(history)
    versions: list[Version] = []
    while (announcement := announcements.get(len(versions))) and announcement.digest in documents:
        manifest = msgspec.json.decode(documents[announcement.digest], type=ManifestDocument)
        referenced_document = documents.get(manifest.get_document_digest())
        if referenced_document is None:
            break
        contributors = (
            msgspec.json.decode(referenced_document, type=ContributorsDocument) if manifest.version else None
        )
        versions.append(Version(announcement.digest, manifest, contributors))
    if not versions:
        return None
    return Ledger(
        descriptor_text := documents[versions[0].manifest.parent],
        msgspec.json.decode(descriptor_text, type=JobDocument),
        versions,
        {(update.client_id, update.digest): update for update in history.get_records(UpdateCreated)},
    )
