"""Applies the allocation rules to the running jobs' reports and commits. No I/O, and no clock."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set

from msgspec.structs import replace

from fedlap.coordinator.allocation import rules
from fedlap.coordinator.allocation.job_share import AllocatedJob, JobShare
from fedlap.coordinator.allocation.rules import AllocationState, ClientGroup, ClientStatus
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.job import JobDescriptor

# The supply of idle clients is measured in windows of this length. A waiting job releases once in each.
_WINDOW_SECONDS = 5.0
# A released client checks in as an idle one within this many of its donor's periods, plus these seconds.
_TRANSFER_PERIODS, _TRANSFER_SECONDS = 2, 40.0


class ClientAllocator:
    """Every report reaches the running jobs through it, so no client is invited to two of them."""

    def __init__(self) -> None:
        self._shares: dict[str, JobShare] = {}
        self._transfers: dict[str, tuple[JobShare, float]] = {}
        """By released client that has not checked in since: the receiver, and until when it expects it."""
        self._window_end = -math.inf

    def add_job(self, descriptor: JobDescriptor, submitted_at: float, job: AllocatedJob, now: float) -> None:
        self._shares[descriptor.job_id] = JobShare(descriptor, submitted_at, job, now)
        self.withdraw_shared_members(descriptor.job_id, job.member_ids)

    def remove_job(self, job_id: str) -> None:
        self._shares.pop(job_id, None)

    def withdraw_shared_members(self, job_id: str, member_ids: Set[str]) -> None:
        """Members may have joined other jobs during a pause, or while their cohort was being recorded."""
        shared_ids = set[str]()
        for other in self._list_other_shares(job_id):
            shared_ids.update(other.job.member_ids & member_ids, other.job.select_invited_ids(member_ids))
        for client_id in sorted(shared_ids):
            self._shares[job_id].job.withdraw_client(client_id)

    def find_job_id(self, client_id: str) -> str | None:
        """Return the job that the client serves."""
        return holder.job_id if (holder := self._find_holder(client_id)) else None

    def get_state(self, job_id: str) -> AllocationState | None:
        return self._shares[job_id].state if job_id in self._shares else None

    def route_reports(
        self, job_reports: Mapping[str, Sequence[ClientReport]], first_contacts: Iterable[ClientReport]
    ) -> dict[str, tuple[str, ...]]:
        """Return by job the clients that are invited and await that answer."""
        invited_ids, idle_reports = defaultdict[str, list[str]](list), list[ClientReport]()
        for job_id, reports in job_reports.items():
            idle_reports += (report for report in reports if not report.is_invited)
            if share := self._shares.get(job_id):
                invited_reports = (report for report in reports if report.is_invited)
                invited_ids[job_id] += self._record_invited_reports(share, invited_reports)
        for report in (*idle_reports, *first_contacts):
            if share := self._allocate_idle_client(report):
                invited_ids[share.job_id].append(report.client_id)
        return {job_id: tuple(client_ids) for job_id, client_ids in invited_ids.items() if client_ids}

    def choose_surplus(self, job_id: str, now: float) -> set[str]:
        """Return the clients that the job releases with the commit that it is making."""
        self._shares[job_id].record_commit(now)
        return self._release_clients(self._shares[job_id], now)

    def update_states(self, now: float) -> None:
        """Read the jobs' counts, apply their timeouts, and let the waiting ones release clients."""
        for share in self._shares.values():
            share.refresh_demand(now)
        self._update_states(now)
        if now < self._window_end:
            return
        self._window_end = now + _WINDOW_SECONDS
        for client_id in [key for key, (_, end_time) in self._transfers.items() if end_time < now]:
            self._end_transfer(client_id)
        for share in self._shares.values():
            share.start_window()
        for share in self._shares.values():
            if share.state is not AllocationState.RUNNING:
                self._withdraw_clients(share, self._release_clients(share, now), now)

    def _update_states(self, now: float) -> None:
        for share in self._sort_shares(self._shares.values()):
            others, previous_state = self._list_other_shares(share.job_id), share.state
            usable_count = sum(item.usable_counts[share.job_id] for item in others)
            has_untried_clients = share.client_count + usable_count >= share.descriptor.min_updates
            awaits_timeout = any(self._holds_missing_clients(item, share) for item in others)
            share.update_state(self._can_reach_minimum(share), has_untried_clients, awaits_timeout, now)
            if others and share.state is AllocationState.TIMED_OUT and previous_state is not share.state:
                self._release_stalled_clients(share, now)

    @staticmethod
    def _holds_missing_clients(holder: JobShare, share: JobShare) -> bool:
        """Return whether the retrying `holder` has enough clients that have not failed in `share`."""
        if not (holder.is_retrying and share.failed_ids and share.state is AllocationState.WAITING):
            return False
        clients = (item for item in holder.job.list_held_clients() if item.client_id not in share.failed_ids)
        usable_count = sum(share.can_use(item.check_in) for item in clients)
        return share.client_count + usable_count >= share.descriptor.min_updates

    def _can_reach_minimum(self, share: JobShare) -> bool:
        surplus_count = sum(item.surplus_counts[share.job_id] for item in self._shares.values())
        return share.client_count + surplus_count >= share.descriptor.min_updates

    def _release_stalled_clients(self, share: JobShare, now: float) -> None:
        """They fill the job's share, so it gets other clients only without them. Idle ones need no share."""
        if share.lacks_working_clients:
            clients = share.job.list_held_clients()
            stalled_ids = {client.client_id for client in clients if client.status is ClientStatus.STALLED}
            share.failed_ids |= stalled_ids
            self._withdraw_clients(share, stalled_ids, now)

    def _withdraw_clients(self, share: JobShare, client_ids: Set[str], now: float) -> None:
        for client_id in sorted(client_ids):
            share.job.withdraw_client(client_id)
        share.refresh_demand(now)

    def _release_clients(self, donor: JobShare, now: float) -> set[str]:
        """Return the donor's clients on which other jobs have a stronger claim, and expect them there."""
        transfer_seconds = _TRANSFER_PERIODS * donor.demand.period_seconds + _TRANSFER_SECONDS
        # A job that idle clients fill as quickly needs no donor.
        window_count = transfer_seconds / _WINDOW_SECONDS
        others = self._list_other_shares(donor.job_id)
        receivers = [item for item in others if item.create_claim(window_count).missing_count]
        groups = self._group_clients(donor, receivers)
        self._record_surplus(donor, groups, receivers)
        if donor.state is AllocationState.RUNNING:
            self._update_states(now)
        claims = [
            item.create_claim(window_count)
            for item in receivers
            if item.state is AllocationState.RUNNING and self._can_reach_minimum(item)
        ]
        sizes, released_ids = {group: len(client_ids) for group, client_ids in groups.items()}, set[str]()
        for (group, job_id), count in rules.allocate_surplus(donor.create_claim(), sizes, claims).items():
            for client_id in (groups[group].pop() for _ in range(count)):
                released_ids.add(client_id)
                self._end_transfer(client_id)
                self._transfers[client_id] = self._shares[job_id], now + transfer_seconds
                self._shares[job_id].add_incoming_client()
        sizes = self._record_surplus(donor, groups, receivers)
        if donor.state is AllocationState.RUNNING:
            receivers = [item for item in receivers if item.state is not AllocationState.TIMED_OUT]
            claims = [item.create_claim(window_count) for item in receivers]
            donor.replacement_count = rules.count_replacements(sizes, claims)
        return released_ids

    @staticmethod
    def _group_clients(donor: JobShare, receivers: Sequence[JobShare]) -> dict[ClientGroup, list[str]]:
        groups, usable_ids = defaultdict[ClientGroup, list[str]](list), dict[object, tuple[str, ...]]()
        failed_ids = set[str]().union(*(item.failed_ids for item in receivers))
        for client_id, check_in, status in donor.job.list_held_clients() if receivers else ():
            key = (*check_in.attributes.items(), check_in.declined_job_ids)
            if (job_ids := usable_ids.get(key)) is None:
                job_ids = usable_ids[key] = tuple(item.job_id for item in receivers if item.can_use(check_in))
            if client_id in failed_ids:
                refusing_ids = [item.job_id for item in receivers if client_id in item.failed_ids]
                job_ids = tuple(job_id for job_id in job_ids if job_id not in refusing_ids)
            groups[ClientGroup(status, job_ids)].append(client_id)
        return groups

    @staticmethod
    def _record_surplus(
        donor: JobShare, groups: Mapping[ClientGroup, Sequence[str]], receivers: Sequence[JobShare]
    ) -> dict[ClientGroup, int]:
        """Return the sizes of `groups`."""
        sizes, claim = {group: len(client_ids) for group, client_ids in groups.items()}, donor.create_claim()
        donor.usable_counts, donor.surplus_counts = Counter(), Counter()
        for job_id in (item.job_id for item in receivers):
            donor.usable_counts[job_id] = sum(size for key, size in sizes.items() if job_id in key.job_ids)
            donor.surplus_counts[job_id] = rules.count_surplus(claim, sizes, job_id)
        return sizes

    def _end_transfer(self, client_id: str) -> None:
        if transfer := self._transfers.pop(client_id, None):
            transfer[0].incoming_count -= 1

    def _record_invited_reports(self, share: JobShare, reports: Iterable[ClientReport]) -> list[str]:
        accepted = []
        for report in reports:
            client_id = report.client_id
            if not share.job.has_client(client_id):
                holder = self._find_holder(client_id) or share
                if holder is not share:
                    # A new leader has only the cohorts, which can both name a client that has moved.
                    if not report.is_inherited or holder.job.has_client(client_id):
                        continue
                    holder.job.withdraw_client(client_id)
                elif self._is_released(share, client_id):
                    continue  # Its aggregator has not heard of the release yet.
            if share.admits_client(report.check_in):
                accepted.append(report)
            else:
                share.job.withdraw_client(client_id)
        return share.job.record_reports(accepted)

    def _is_released(self, share: JobShare, client_id: str) -> bool:
        is_member = client_id in share.job.member_ids
        return not is_member and (client_id in self._transfers or client_id in share.failed_ids)

    def _allocate_idle_client(self, report: ClientReport) -> JobShare | None:
        client_id, check_in = report.client_id, report.check_in
        holder, described = self._find_holder(client_id), self._shares.get(check_in.job_id or "")
        self._end_transfer(client_id)
        shares = [
            item
            for item in self._shares.values()
            if item.can_use(check_in) and client_id not in item.failed_ids
        ]
        if described is not None and not check_in.is_available:
            self._offer_client(described, report)  # The job counts its refusals.
            shares = [item for item in shares if item is not described]
        open_shares, chosen = list[JobShare](), None
        for share in shares:
            if share in (holder, described) or not share.job.is_full(_describe_job(check_in, share.job_id)):
                open_shares.append(share)
            else:
                share.spare_ids.add(client_id)
        for share in sorted(self._sort_shares(open_shares), key=lambda item: item is not holder):
            if self._offer_client(share, report):
                chosen = share
                break
            share.spare_ids.add(client_id)
        replacing = self._sort_shares(item for item in shares if item.replacement_count)
        for share in sorted(replacing, key=lambda item: item is not holder):
            if chosen is None and self._offer_client(share, report, True):
                chosen, share.replacement_count = share, share.replacement_count - 1
        if chosen is not None and chosen is not holder:
            chosen.present_count += 1
            if holder is not None:
                holder.job.withdraw_client(client_id)
        return chosen

    @staticmethod
    def _offer_client(share: JobShare, report: ClientReport, is_replacement: bool = False) -> bool:
        report = replace(report, check_in=_describe_job(report.check_in, share.job_id))
        return bool(share.job.record_reports([report], is_replacement=is_replacement))

    def _find_holder(self, client_id: str) -> JobShare | None:
        return next((item for item in self._shares.values() if item.holds_client(client_id)), None)

    def _list_other_shares(self, job_id: str) -> list[JobShare]:
        return [item for item in self._shares.values() if item.job_id != job_id]

    @staticmethod
    def _sort_shares(shares: Iterable[JobShare]) -> list[JobShare]:
        return sorted(shares, key=lambda item: item.create_claim().compute_rank(item.client_count + 1))


def _describe_job(check_in: CheckIn, job_id: str) -> CheckIn:
    """Return the check-in as the job sees it. A first contact differs only in its contributed_rounds."""
    is_same = check_in.job_id == job_id or (
        check_in.job_id is None and job_id not in check_in.other_job_rounds
    )
    return check_in if is_same else check_in.for_other_job(job_id)
