"""What the leader tells the aggregators: the view of the record, and each job's announcement. No I/O."""

from collections.abc import Mapping

from msgspec.structs import replace

from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.job_supervisor import JobSupervisor
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.announcements import Announcement
from fedlap.protocol.node_messages import ClusterView, JobView
from fedlap.runtime.config import NodeConfig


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
        self._header: object = None
        self._jobs: dict[str, tuple[object, int]] = {}
        """By job id, what identifies the content of its entry, and the entry's number."""

    def create_view(self) -> ClusterView:
        state = self._store.state
        jobs = {
            job.job_id: JobView(
                job.job_id,
                job.descriptor_digest,
                job.manifest_digests.reference,
                tuple(cohort.round for cohort in job.cohorts),
                job.is_restored,
            )
            for job in state.list_announced_jobs()
            if not self._supervisor.is_unannounceable(job)
        }
        return ClusterView(self._store.epoch, jobs, state.ended_job_ids.reference, cdn=state.cdn)

    def list_new_manifests(self, view: ClusterView, known_view: ClusterView | None) -> tuple[bytes, ...]:
        known_jobs = known_view.jobs if known_view else {}
        return tuple(
            runner.chain.get_manifest_bytes(-1)
            for job_id, runner in self._supervisor.runners.items()
            if view.jobs.get(job_id) != known_jobs.get(job_id)
        )

    def update_number(self) -> int:
        """The number increases when a job or the aggregators have changed."""
        addresses, jobs = self._pool.list_addresses(), dict[str, tuple[object, int]]()
        for job_id, runner in self._supervisor.runners.items():
            with self._supervisor.contain_errors(job_id):
                content = (
                    runner,
                    runner.change_count,
                    dict(runner.weights),
                    addresses,
                    self._pool.list_incarnations(job_id),
                )
                known_content, number = self._jobs.get(job_id, (None, 0))
                jobs[job_id] = content, number if content == known_content else self.number + 1
        header = addresses, self._pool.timeout_seconds
        if (header, jobs) != (self._header, self._jobs):
            self._header, self._jobs, self.number = header, jobs, self.number + 1
            # The store can be ahead of a runner, and a position must not precede the content.
            positions = [item.position for item in self._supervisor.runners.values()] or [
                self._store.position
            ]
            self._position = max(*positions, self._position, key=lambda position: position.sequence)
            self._pool.changed.notify()
        return self.number

    def create_announcement(
        self, known_number: int, known_job_numbers: Mapping[str, int]
    ) -> Announcement | None:
        """Return what an aggregator lacks of the header and of the jobs in `known_job_numbers`."""
        number, jobs = self.update_number(), {}
        for job_id, (_, job_number) in self._jobs.items():
            if job_number != known_job_numbers.get(job_id, job_number):
                with self._supervisor.contain_errors(job_id):
                    entry = self._supervisor.runners[job_id].create_announcement()
                    jobs[job_id] = replace(
                        entry, number=job_number, incarnations=self._pool.list_incarnations(job_id)
                    )
        if number == known_number and not jobs:
            return None
        return Announcement(
            position=self._position,
            number=number,
            jobs=jobs,
            aggregators=tuple(
                replace(item, url=self._config.get_public_url(item.node_id, item.url))
                for item in self._pool.list_addresses()
            ),
            download_urls=self._config.download_urls,
            failure_timeout_seconds=self._pool.timeout_seconds,
        )
