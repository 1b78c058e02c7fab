"""The reply to any client, from one announcement. No I/O."""

from msgspec.structs import replace

from fedlap.aggregator.catalog import get_only_job
from fedlap.protocol.announcements import AnnouncedJob, Announcement
from fedlap.protocol.device_messages import (
    MAX_MANIFESTS_PER_REPLY,
    Assignment,
    CheckIn,
    CheckInReply,
    JobAnnouncement,
    Ticket,
)
from fedlap.protocol.manifest import ManifestChain


class ReplyBuilder:
    def __init__(self, announcement: Announcement, chain: ManifestChain | None, received_at: float) -> None:
        """`chain` is that of the announced job, and holds at least the announced version."""
        self.announcement = announcement
        self.job_id, self.job = (
            next(iter(announcement.jobs), None),
            get_only_job(announcement.jobs) or AnnouncedJob(),
        )
        self._aggregators = tuple(
            replace(
                item,
                weight=self.job.aggregator_weights.get(item.node_id, 1.0),
                site="" if self.job.ignores_sites else item.site,
            )
            for item in announcement.aggregators
        )
        self.announcement_id = (announcement.position.epoch, announcement.number)
        self.state_tag = f"{announcement.position.epoch}.{announcement.number}"
        self._chain = chain
        self._received_at = received_at
        self._cohort_indices = {
            item.round: {client_id: index for index, client_id in enumerate(item.client_ids)}
            for item in self.job.rounds
        }

    def list_invited_ids(self) -> set[str]:
        if self.job.state != "running":
            return set()
        return set(self.job.unassigned_ids).union(*self._cohort_indices.values())

    def get_last_deadline(self) -> float:
        """Return the monotonic time by which the uploads of all announced rounds are due."""
        return self._received_at + max(
            (item.deadline_seconds or 0.0 for item in self.job.rounds), default=0.0
        )

    def normalise_check_in(self, check_in: CheckIn) -> CheckIn:
        """Return a first contact in place of a check-in about another job, whose obstacles are that job's."""
        if self.has_open_paid_round(check_in):
            return replace(check_in, refusal=None, is_available=check_in.has_examples)
        if check_in.job_id == self.job_id:
            return check_in
        has_obstacle = check_in.refusal is not None or not check_in.has_examples
        return CheckIn(
            is_available=check_in.is_available or has_obstacle,
            attributes=check_in.attributes,
            task_end_seconds=check_in.task_end_seconds,
        )

    def has_open_paid_round(self, check_in: CheckIn) -> bool:
        """Return whether a client that reports a spent budget can still deliver a round without a cost.

        An uninvited client does not learn which rounds are committed, so it cannot decide this itself.
        """
        budget, refusal = check_in.budget, check_in.refusal
        return (
            check_in.job_id == self.job_id
            and self.job.state != "ended"
            and refusal is not None
            and refusal.reason == "policy"
            and budget is not None
            and budget.last_charged_round > self.job.latest_version
        )

    def has_round(self, job_id: str, round_number: int) -> bool:
        return job_id == self.job_id and round_number in self._cohort_indices

    def find_ticket(self, client_id: str, round_number: int) -> Ticket | None:
        """Return the terms of the client's assignment to an announced round, if it has one."""
        if self._chain is None or client_id not in self._cohort_indices[round_number]:
            return None
        job = self._chain.descriptor
        base_digest = self._chain.digests[job.get_base_version(round_number)]
        return Ticket(job.job_id, round_number, client_id, base_digest)

    def create_invitation(self, client_id: str, check_in: CheckIn, now: float) -> CheckInReply:
        announcement, chain = self.announcement, self._chain
        assert chain is not None, "only a running job has invited clients"
        assignments = tuple(
            Assignment(
                round=item.round,
                block=chain.descriptor.get_block(item.round),
                base_version=chain.descriptor.get_base_version(item.round),
                base_digest=ticket.base_digest,
                ticket=ticket.encode(),
                deadline_seconds=None
                if item.deadline_seconds is None
                else round(self._received_at + item.deadline_seconds - now, 3),
                transfer_seconds=item.transfer_seconds,
                max_stripes=item.max_stripes,
                step_count=item.step_count,
            )
            for item in self.job.rounds
            if (ticket := self.find_ticket(client_id, item.round))
        )
        return CheckInReply(
            is_invited=True,
            position=announcement.position,
            state_tag=self.state_tag,
            job=self._describe_job(chain, check_in),
            assignments=assignments,
            aggregators=self._aggregators,
            download_urls=announcement.download_urls,
            fleet_rates=self.job.fleet_rates,
            next_announcement_seconds=self.job.report_interval_seconds,
            stall_timeout_seconds=self.job.stall_timeout_seconds,
        )

    def create_uninvited_reply(
        self, check_in: CheckIn, retry_seconds: float, previous_chain: ManifestChain | None = None
    ) -> CheckInReply:
        """With `previous_chain`, the reply describes that ended job in place of the announced one."""
        announcement, job, refused_digest = self.announcement, None, None
        if previous_chain is not None:
            job = self._describe_job(previous_chain, check_in)
        elif self._chain is not None and self.job.state != "ended":
            refused_digest = self._chain.descriptor_digest if check_in.refusal else None
        elif self._chain is not None and check_in.is_invited:
            job = self._describe_job(self._chain, check_in)
        return CheckInReply(
            is_invited=False,
            position=announcement.position,
            retry_after_seconds=round(retry_seconds, 3),
            job=job,
            aggregators=self._aggregators,
            download_urls=announcement.download_urls if job else (),
            refused_digest=refused_digest,
            stall_timeout_seconds=self.job.stall_timeout_seconds,
        )

    def _describe_job(self, chain: ManifestChain, check_in: CheckIn) -> JobAnnouncement:
        is_previous_job = chain is not self._chain
        version = chain.latest_version if is_previous_job else self.job.latest_version
        first_version = check_in.manifest_version + 1
        stop_version = min(version + 1, first_version + MAX_MANIFESTS_PER_REPLY)
        return JobAnnouncement(
            job_id=chain.descriptor.job_id,
            descriptor_digest=chain.descriptor_digest,
            latest_version=version,
            latest_digest=chain.digests[version],
            is_finished=is_previous_job or self.job.state == "ended",
            manifests=tuple(
                chain.get_manifest_bytes(item).decode() for item in range(first_version, stop_version)
            ),
        )
