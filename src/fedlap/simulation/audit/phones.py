"""P3 and the phones' part of P4: the order of versions, checksums, and the resync after a stale update."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import chain

from fedlap.simulation.audit.ledger import Ledger, Violation
from fedlap.simulation.history import (
    BlockCorrected,
    DownloadFinished,
    JobOpened,
    LateDeliveryPlanned,
    ManifestAccepted,
    PresenceChanged,
    RoundTrained,
    UpdateCreated,
    UpdateRefused,
    UploadAnswered,
    VersionInstalled,
    compute_model_digest,
)
from fedlap.simulation.history_files import History


def check_version_order(history: History) -> Iterator[Violation]:
    """A phone that reopens a job may verify again the manifests that it had not installed, and no others."""
    accepted: dict[str, int] = defaultdict(lambda: -1)
    installed: dict[str, int] = defaultdict(lambda: -1)
    restarted: set[str] = set()
    records: list[PresenceChanged | JobOpened | ManifestAccepted | VersionInstalled] = [
        *history.get_records(PresenceChanged),
        *history.get_records(JobOpened),
        *history.get_records(ManifestAccepted),
        *history.get_records(VersionInstalled),
    ]
    for record in sorted(records, key=lambda record: record.time):
        client_id = record.client_id
        if isinstance(record, PresenceChanged):
            if record.is_disk_replaced:
                installed[client_id] = -1
        elif isinstance(record, JobOpened):
            restarted.add(client_id)
        elif isinstance(record, ManifestAccepted):
            oldest_previous = installed[client_id] if client_id in restarted else accepted[client_id]
            version = record.version - record.preceding_count
            if not oldest_previous < version <= accepted[client_id] + 1:
                detail = f"{client_id} accepted version {version} after version {accepted[client_id]}"
                yield Violation("P3", detail)
            accepted[client_id] = record.version
            restarted.discard(client_id)
        else:
            if not installed[client_id] < record.version <= accepted[client_id]:
                yield Violation(
                    "P3",
                    f"{client_id} installed version {record.version} over version {installed[client_id]}, "
                    f"with manifests up to {accepted[client_id]}",
                )
            installed[client_id] = record.version


def check_checksums(ledger: Ledger, history: History) -> Iterator[Violation]:
    models = {number: version.manifest.blocks for number, version in enumerate(ledger.versions)}
    model_digests = {number: compute_model_digest(blocks) for number, blocks in models.items()}
    for install in history.get_records(VersionInstalled):
        if model_digests.get(install.version, install.model_digest) != install.model_digest:
            yield Violation("P3", f"{install.client_id} installed other blocks as version {install.version}")
    for correction in history.get_records(BlockCorrected):
        if correction.version in models and models[correction.version][correction.block] != correction.digest:
            yield Violation(
                "P3",
                f"block {correction.block} of {correction.client_id} differs from version "
                f"{correction.version} after its correction",
            )
    for span in history.get_records(RoundTrained):
        base_version = ledger.job.get_base_version(span.round)
        if base_version not in models:
            continue
        permitted_blocks = ledger.job.schedule[base_version : span.round - 1]
        digests = (d for block, d in enumerate(models[base_version]) if block not in span.provisional_blocks)
        is_base = compute_model_digest(digests) == span.model_digest
        if not is_base or span.provisional_blocks not in ((), permitted_blocks):
            detail = (
                f"{span.client_id} trained round {span.round} on another model than version {base_version}"
            )
            yield Violation("P4", detail)


def check_resyncs(ledger: Ledger, history: History) -> Iterator[Violation]:
    """After a "stale" answer, a phone must download that block in full before it starts another round.

    A restarted phone resumes its resync while it queries the update's outcome, and either may finish first.
    So a download before the answer counts if it follows the update's creation and the last round's start.
    """
    pending_blocks: dict[str, set[int]] = defaultdict(set)
    download_times: dict[str, dict[int | None, float]] = defaultdict(dict)
    events = chain[tuple[float, UploadAnswered | DownloadFinished | PresenceChanged | RoundTrained]](
        ((item.time, item) for item in history.get_records(UploadAnswered) if item.status == "stale"),
        ((item.time, item) for item in history.get_records(DownloadFinished) if item.full_block is not None),
        ((item.time, item) for item in history.get_records(PresenceChanged) if item.is_disk_replaced),
        ((item.start_time, item) for item in history.get_records(RoundTrained)),
    )
    for _, record in sorted(events, key=lambda event: event[0]):
        blocks, times = pending_blocks[record.client_id], download_times[record.client_id]
        if isinstance(record, UploadAnswered):
            block = ledger.job.schedule[record.round - 1]
            update = ledger.updates.get((record.client_id, record.digest))
            if update is None or times.get(block, -math.inf) < update.time:
                blocks.add(block)
        elif isinstance(record, DownloadFinished):
            blocks -= {record.full_block}
            times[record.full_block] = record.time
        else:
            if blocks and isinstance(record, RoundTrained):
                yield Violation(
                    "P4",
                    f"{record.client_id} trained round {record.round} after a stale update, "
                    f"without a resync of blocks {sorted(blocks)}",
                )
            blocks.clear()
            times.clear()


def check_refused_updates(
    ledger: Ledger, history: History, clock_tolerance_seconds: float
) -> Iterator[Violation]:
    """The same for each refusal that an aggregator has recorded, whether or not the answer arrived.

    A phone that has given a request up may resync before the request arrives. It cannot know of the
    refusal before it has the version that makes the update stale.
    """
    creation_times = {(item.client_id, item.digest): item.time for item in history.get_records(UpdateCreated)}
    for late in history.get_records(LateDeliveryPlanned):
        creation_times.pop((late.client_id, late.digest), None)
    spans: dict[str, list[RoundTrained]] = defaultdict(list)
    resyncs: dict[tuple[str, int | None], list[float]] = defaultdict(list)
    for span in history.get_records(RoundTrained):
        spans[span.client_id].append(span)
    for download in history.get_records(DownloadFinished):
        if download.full_block is not None:
            resyncs[download.client_id, download.full_block].append(download.time)
    for change in history.get_records(PresenceChanged):
        if change.is_disk_replaced:
            resyncs[change.client_id, None].append(change.time)
    for refusal in history.get_records(UpdateRefused):
        client_id, job = refusal.client_id, ledger.job
        if (created_at := creation_times.pop((client_id, refusal.digest), None)) is None:
            continue
        block, stale_version = job.schedule[refusal.round - 1], job.get_base_version(refusal.round) + 2
        times = (*resyncs[client_id, block], *resyncs[client_id, None])
        resynced_at = min((time for time in times if time > created_at), default=math.inf)
        for span in spans[client_id]:
            is_after_refusal = refusal.time + clock_tolerance_seconds < span.start_time < resynced_at
            if is_after_refusal and job.get_base_version(span.round) >= stale_version:
                yield Violation(
                    "P4",
                    f"{client_id} trained round {span.round} after an aggregator refused its update of "
                    f"round {refusal.round} as stale, without a resync of block {block}",
                )
                break
