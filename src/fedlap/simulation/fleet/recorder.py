"""Translation of one client's events into history records."""

import time
from collections.abc import Callable
from typing import Literal

from msgspec.structs import replace

from fedlap.client import events
from fedlap.client.interfaces import PendingUpdate
from fedlap.simulation import history
from fedlap.simulation.fleet.misbehaviour import CutPayload


class Recorder:
    """The observer of one run of a client."""

    def __init__(
        self, client_id: str, write_record: Callable[[history.TimedRecord], None], recorded_digests: set[str]
    ) -> None:
        """`recorded_digests` has the manifests of which `write_record` has a record, from any phone."""
        self._job_id, self._recorded_digests = "", recorded_digests
        self._unwritten_manifests: history.ManifestAccepted | None = None
        self.late_deliveries: dict[int, Literal["held_back", "repeat"]] = {}
        """Rounds whose update the phone is sending late."""
        self._client_id = client_id
        self._write_record = write_record
        self._assigned_rounds: set[tuple[str, int]] = set()
        self._delivered_digests: set[str] = set()
        self._training: tuple[float, events.TrainingStarted] | None = None
        self._uploads: dict[int, tuple[float, bool]] = {}
        self._invitation: tuple[str | None, float] = (None, 0.0)

    def write_record(self, record: history.JobRecord) -> None:
        """Write `record` as one of the open job."""
        self._flush_manifests()
        self._write_record(replace(record, job_id=self._job_id))

    def record_invitation(self, job_id: str | None) -> None:
        """Note that the phone is now invited to `job_id`, or to no job."""
        self._flush_manifests()
        now, (previous_id, start_time) = time.time(), self._invitation
        if job_id != previous_id:
            self._invitation = (job_id, now)
            if previous_id is not None:
                self._write_record(history.InvitationEnded(now, self._client_id, start_time, previous_id))

    def record_event(self, event: events.Event) -> None:
        now, client_id, write_record = time.time(), self._client_id, self.write_record
        match event:
            case events.JobOpened():
                self._flush_manifests()
                self._job_id = event.job_id
                self._write_record(history.JobOpened(now, client_id, event.job_id))
            case events.CheckInAnswered(reply=reply):
                self.record_invitation(reply.job.job_id if reply.is_invited and reply.job else None)
                keys = {(reply.job.job_id, item.round) for item in reply.assignments if reply.job}
                for job_id, round_number in sorted(keys - self._assigned_rounds):
                    self._write_record(
                        history.AssignmentReceived(now, client_id, round_number, job_id=job_id)
                    )
                self._assigned_rounds |= keys
            case events.DiskFull() | events.JobCompleted():
                self.record_invitation(None)
            case events.ManifestVerified():
                self._record_manifest(now, event.manifest.version, event.digest)
            case events.DownloadEnded(download=download):
                full_block = download.block if event.is_complete and download.has_all_trained_values else None
                start_time = now - event.duration_seconds
                write_record(
                    history.DownloadFinished(now, client_id, start_time, event.size_bytes, full_block)
                )
            case events.VersionInstalled():
                model_digest = history.compute_model_digest(event.block_digests)
                write_record(history.VersionInstalled(now, client_id, event.version, model_digest))
            case events.BlockCorrected():
                write_record(
                    history.BlockCorrected(now, client_id, event.version, event.block, event.checksum)
                )
            case events.TrainingStarted():
                self._training = (now, event)
            case events.TrainingEnded():
                self._record_training(now, event)
            case events.UploadStarted():
                is_duplicate = (
                    event.offset is not None and event.update.payload.digest in self._delivered_digests
                )
                self._uploads[id(event.update)] = (now, is_duplicate)
            case events.UploadEnded():
                self._record_upload(now, event)
            case events.ResyncFinished():
                for block in event.blocks:
                    write_record(history.BlockResynced(now, client_id, block))

    def _record_manifest(self, now: float, version: int, digest: str) -> None:
        """Merge consecutive known manifests into one record, because every newcomer verifies all of them."""
        previous, preceding_count = self._unwritten_manifests, 0
        if previous is not None and previous.version + 1 == version:
            preceding_count = previous.preceding_count + 1
        else:
            self._flush_manifests()
        self._unwritten_manifests = history.ManifestAccepted(
            now, self._client_id, version, digest, preceding_count, job_id=self._job_id
        )
        if digest not in self._recorded_digests:
            self._recorded_digests.add(digest)
            self._flush_manifests()

    def _flush_manifests(self) -> None:
        if self._unwritten_manifests is not None:
            self._write_record(self._unwritten_manifests)
            self._unwritten_manifests = None

    def _record_training(self, now: float, event: events.TrainingEnded) -> None:
        assert self._training is not None
        start_time, start = self._training
        provisional_blocks = tuple(b for b, checksum in enumerate(start.block_checksums) if checksum is None)
        model_digest = history.compute_model_digest(filter(None, start.block_checksums))
        self.write_record(
            history.RoundTrained(
                now,
                self._client_id,
                start_time,
                event.round,
                event.step_count,
                provisional_blocks,
                model_digest,
            )
        )

    def _record_upload(self, now: float, event: events.UploadEnded) -> None:
        update = event.update
        start_time, is_duplicate = self._uploads.pop(id(update))
        status = event.reply.status if event.reply else "failed"
        if status == "received":
            self._delivered_digests.add(update.payload.digest)
        # A late delivery can outlast the phone's move to another job.
        self._flush_manifests()
        self._write_record(
            history.UploadAnswered(
                now,
                self._client_id,
                start_time,
                update.round,
                update.payload.digest,
                event.aggregator_id,
                status,
                event.sent_bytes,
                self._get_misbehaviour(update),
                is_duplicate,
                job_id=update.job_id,
            )
        )

    def _get_misbehaviour(self, update: PendingUpdate) -> Literal["cut", "held_back", "repeat"] | None:
        return "cut" if isinstance(update.payload, CutPayload) else self.late_deliveries.get(update.round)
