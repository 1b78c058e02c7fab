"""What the leader tells the aggregators: the view of the record, and each job's entry. No I/O.

Each is built and encoded once per change, however many aggregators get it. See journal/leader-load.md.
"""

from collections.abc import Mapping
from typing import TypeVar, cast

import msgspec
from msgspec.structs import replace

from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.clock import get_time
from fedlap.coordinator.job_supervisor import JobSupervisor
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.announcements import AnnouncedJob, Announcement
from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.job_clients import JobClients
from fedlap.protocol.node_messages import ClusterView, JobView
from fedlap.runtime.config import NodeConfig

ValueT = TypeVar("ValueT")

# An aggregator that has missed this many entries of a job gets a complete one.
_MAX_BASE_COUNT = 4


def _encode_once(value: ValueT) -> ValueT:
    """Return a stand-in for `value` that an encoder only copies. It has none of the value's attributes."""
    return cast(ValueT, msgspec.Raw(encode_message(value)))


class _JobEntries:
    """A job's current entry, and the clients of its recent ones."""

    def __init__(self) -> None:
        self.content: object = None
        """What identifies the current entry."""
        self.entry = AnnouncedJob()
        """Without its clients."""
        self._clients: dict[int, JobClients] = {}
        """By entry number."""
        self._deltas: dict[int, AnnouncedJob] = {}
        """The encoded current entry, by base_number."""

    def add_entry(self, content: object, entry: AnnouncedJob, clients: JobClients) -> None:
        self._clients = dict(list(self._clients.items())[-_MAX_BASE_COUNT:]) | {entry.number: clients}
        self.content, self.entry, self._deltas = content, entry, {}

    def encode_entry(self, known_number: int) -> AnnouncedJob:
        number = known_number if known_number in self._clients else 0
        if number not in self._deltas:
            clients, base = self._clients[self.entry.number], self._clients.get(number, JobClients())
            self._deltas[number] = _encode_once(clients.encode_delta(self.entry, base, number))
        return self._deltas[number]


class Announcer:
    def __init__(
        self, config: NodeConfig, pool: AggregatorPool, store: StateStore, supervisor: JobSupervisor
    ) -> None:
        self.number = 0
        self._config = config
        self._pool = pool
        self._store = store
        self._supervisor = supervisor
        self._position = store.position
        self._view = ClusterView(store.epoch)
        self._view_sources: tuple[ServiceState | None, object] = (None, None)
        self._sources: object = None
        self._header: object = None
        self._encoded_addresses: tuple[AggregatorAddress, ...] = ()
        self._jobs: dict[str, _JobEntries] = {}

    def get_view(self) -> ClusterView:
        """Return the same object for as long as the view is unchanged."""
        state, failed_ids = self._store.state, self._supervisor.list_unannounceable_ids()
        if state is not self._view_sources[0] or failed_ids != self._view_sources[1]:
            jobs = {
                job.job_id: JobView(
                    job.job_id,
                    job.descriptor_digest,
                    job.manifest_digests.reference,
                    tuple(cohort.round for cohort in job.cohorts),
                    job.is_restored,
                )
                for job in state.list_announced_jobs()
                if job.job_id not in failed_ids
            }
            view = ClusterView(self._store.epoch, jobs, state.ended_job_ids.reference, cdn=state.cdn)
            self._view, self._view_sources = self._view if view == self._view else view, (state, failed_ids)
        return self._view

    def list_new_manifests(self, view: ClusterView, known_view: ClusterView | None) -> tuple[bytes, ...]:
        known_jobs = known_view.jobs if known_view else {}
        return tuple(
            runner.chain.get_manifest_bytes(-1)
            for job_id, runner in self._supervisor.runners.items()
            if view.jobs.get(job_id) != known_jobs.get(job_id)
        )

    def get_entry_numbers(self) -> dict[str, int]:
        """Return, by job, that of the entry in the latest announcement."""
        return {job_id: entries.entry.number for job_id, entries in self._jobs.items()}

    def update_number(self) -> int:
        """The number increases when a job or the aggregators have changed."""
        pool, runners = self._pool, self._supervisor.runners
        sources = (
            pool.membership,
            pool.timeout_seconds,
            [(item, item.change_count) for item in runners.values()],
        )
        if sources == self._sources:
            return self.number
        self._sources, addresses, has_changed = sources, pool.membership.addresses, self._update_entries()
        if (addresses, pool.timeout_seconds) != self._header:
            self._header, has_changed = (addresses, pool.timeout_seconds), True
            self._encoded_addresses = _encode_once(
                tuple(
                    replace(item, url=self._config.get_public_url(item.node_id, item.url))
                    for item in addresses
                )
            )
        if has_changed:
            self.number += 1
            # The store can be ahead of a runner, and a position must not precede the content.
            positions = [item.position for item in runners.values()] or [self._store.position]
            self._position = max(*positions, self._position, key=lambda position: position.sequence)
            pool.changed.notify()
        return self.number

    def create_announcement(
        self, known_number: int, known_entry_numbers: Mapping[str, int]
    ) -> Announcement | None:
        """Return what an aggregator lacks of the header and of the jobs in `known_entry_numbers`.

        The result is only for encoding.
        """
        number = self.update_number()
        jobs = {
            job_id: entries.encode_entry(known_entry_numbers[job_id])
            for job_id, entries in self._jobs.items()
            if known_entry_numbers.get(job_id, entries.entry.number) != entries.entry.number
        }
        if number == known_number and not jobs:
            return None
        return Announcement(
            position=self._position,
            number=number,
            leader_seconds=get_time(),
            jobs=jobs,
            aggregators=self._encoded_addresses,
            download_urls=self._config.download_urls,
            failure_timeout_seconds=self._pool.timeout_seconds,
        )

    def _update_entries(self) -> bool:
        """Give each changed job an entry with the next number. Return whether any job has changed."""
        membership, jobs, number = self._pool.membership, dict[str, _JobEntries](), self.number + 1
        for job_id, runner in self._supervisor.runners.items():
            with self._supervisor.contain_errors(job_id):
                entries, incarnations = (
                    self._jobs.get(job_id) or _JobEntries(),
                    membership.job_incarnations.get(job_id, {}),
                )
                content = runner, runner.change_count, membership.addresses, incarnations
                if content != entries.content:
                    entry, clients = runner.create_announcement()
                    entries.add_entry(
                        content, replace(entry, number=number, incarnations=incarnations), clients
                    )
                jobs[job_id] = entries
        has_same_jobs, self._jobs = jobs.keys() == self._jobs.keys(), jobs
        return not has_same_jobs or number in self.get_entry_numbers().values()
