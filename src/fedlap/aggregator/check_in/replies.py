"""The replies to clients, from the leader's announcement. No I/O."""

from msgspec.structs import replace

from fedlap.protocol.announcements import Announcement
from fedlap.protocol.device_messages import (
    MAX_MANIFESTS_PER_REPLY,
    Assignment,
    CheckIn,
    CheckInReply,
    JobAnnouncement,
    Ticket,
)
from fedlap.protocol.job_clients import JobClients
from fedlap.protocol.manifest import ManifestChain


def describe_job(chain: ManifestChain, check_in: CheckIn, version: int, is_finished: bool) -> JobAnnouncement:
    first_version = check_in.manifest_version + 1
    stop_version = min(version + 1, first_version + MAX_MANIFESTS_PER_REPLY)
    return JobAnnouncement(
        job_id=chain.descriptor.job_id,
        descriptor_digest=chain.descriptor_digest,
        latest_version=version,
        latest_digest=chain.digests[version],
        is_finished=is_finished,
        manifests=tuple(
            chain.get_manifest_bytes(item).decode() for item in range(first_version, stop_version)
        ),
    )


def create_uninvited_reply(
    announcement: Announcement, retry_seconds: float, ended_job: JobAnnouncement | None = None
) -> CheckInReply:
    return CheckInReply(
        is_invited=False,
        position=announcement.position,
        retry_after_seconds=round(retry_seconds, 3),
        job=ended_job,
        aggregators=announcement.aggregators,
        download_urls=announcement.download_urls if ended_job else (),
        stall_timeout_seconds=announcement.failure_timeout_seconds,
    )


class ReplyBuilder:
    """Answers the clients of one job."""

    def __init__(
        self,
        announcement: Announcement,
        chain: ManifestChain,
        received_at: float,
        base: "ReplyBuilder | None" = None,
    ) -> None:
        """`chain` holds at least the announced version. `base` has the entry's base, if it names one."""
        self.descriptor, self.job_id = chain.descriptor, chain.descriptor.job_id
        self.job = announcement.jobs[self.job_id]
        self.epoch, self.number = announcement.position.epoch, self.job.number or announcement.number
        self.state_tag = f"{self.epoch}.{self.number}"
        self.clients: JobClients = (base.clients if base else JobClients()).apply_entry(self.job)
        self.released_ids: set[str] = set()
        """The clients that have given up their invitation here, since this entry."""
        self.adopt_header(announcement)
        self._chain = chain
        self._created_at = received_at - (announcement.leader_seconds - self.job.leader_seconds)

    def adopt_header(self, announcement: Announcement) -> None:
        """Take everything but the job's entry from `announcement`."""
        self.announcement = announcement
        self._aggregators = tuple(
            replace(
                item,
                incarnation=self.job.incarnations.get(item.node_id, item.incarnation),
                weight=self.job.aggregator_weights.get(item.node_id, 1.0),
            )
            for item in announcement.aggregators
        )

    def is_invited(self, client_id: str) -> bool:
        is_listed = self.job.state == "running" and self.clients.is_invited(client_id)
        return is_listed and client_id not in self.released_ids

    def get_last_deadline(self) -> float:
        """Return the monotonic time by which the uploads of all announced rounds are due."""
        return self._created_at + max((item.deadline_seconds or 0.0 for item in self.job.rounds), default=0.0)

    def normalise_check_in(self, check_in: CheckIn) -> CheckIn:
        """Return a first contact in place of a check-in about another job, whose obstacles are that job's."""
        if self.has_open_paid_round(check_in):
            return replace(check_in, refusal=None, is_available=check_in.has_examples)
        return check_in if check_in.job_id == self.job_id else check_in.for_other_job(self.job_id)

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

    def has_round(self, round_number: int) -> bool:
        return round_number in self.clients.member_ids

    def find_ticket(self, client_id: str, round_number: int) -> Ticket | None:
        """Return the terms of the client's assignment to an announced round, if it has one."""
        if client_id not in self.clients.member_ids[round_number]:
            return None
        job = self._chain.descriptor
        base_digest = self._chain.digests[job.get_base_version(round_number)]
        return Ticket(job.job_id, round_number, client_id, base_digest)

    def create_invitation(self, client_id: str, check_in: CheckIn, now: float) -> CheckInReply:
        announcement, chain = self.announcement, self._chain
        assignments = tuple(
            Assignment(
                round=item.round,
                block=chain.descriptor.get_block(item.round),
                base_version=chain.descriptor.get_base_version(item.round),
                base_digest=ticket.base_digest,
                ticket=ticket.encode(),
                deadline_seconds=None
                if item.deadline_seconds is None
                else round(self._created_at + item.deadline_seconds - now, 3),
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
            job=describe_job(chain, check_in, self.job.latest_version, is_finished=False),
            assignments=assignments,
            aggregators=self._aggregators,
            download_urls=announcement.download_urls,
            fleet_rates=self.job.fleet_rates,
            next_announcement_seconds=self.job.report_interval_seconds,
            stall_timeout_seconds=self.job.stall_timeout_seconds,
        )

    def create_uninvited_reply(self, request: CheckIn, retry_seconds: float) -> CheckInReply:
        """`request` describes this job. Its client may still have an update to deliver."""
        is_deferred = self.has_open_paid_round(request)
        is_refused = request.refusal is not None and not is_deferred and self.job.state != "ended"
        return replace(
            create_uninvited_reply(self.announcement, retry_seconds),
            aggregators=self._aggregators,
            stall_timeout_seconds=self.job.stall_timeout_seconds,
            refused_digest=self._chain.descriptor_digest if is_refused else None,
            is_refusal_deferred=is_deferred,
        )
