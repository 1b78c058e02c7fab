"""Drives the rounds of one job: it feeds the scheduler, and performs the actions that it decides."""

import asyncio
import logging
from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from fedlap import failpoints
from fedlap.aggregation.masking.masked import count_released_stripes
from fedlap.coordinator.aggregators.load import AggregatorLoad
from fedlap.coordinator.aggregators.pool import AggregatorPool, IncompleteRound
from fedlap.coordinator.allocation.allocator import ClientAllocator
from fedlap.coordinator.clock import get_time
from fedlap.coordinator.commit.preparer import PreparedVersion
from fedlap.coordinator.commit.sealer import Sealer
from fedlap.coordinator.commit.step_times import compute_step_seconds
from fedlap.coordinator.feedback.collector import FeedbackCollector
from fedlap.coordinator.feedback.quality import add_statistics, assess_comparison, assess_quality
from fedlap.coordinator.funnel.outcomes import ClientOutcomes
from fedlap.coordinator.remaining_costs import fetch_remaining_costs
from fedlap.coordinator.scheduling.planner import count_storable_stripes
from fedlap.coordinator.scheduling.round_machine import Reason, RoundMachine, SealFailed
from fedlap.coordinator.scheduling.scheduler import CohortChange, Scheduler
from fedlap.coordinator.state import service_state as transitions
from fedlap.coordinator.state.service_state import JobRecord, TimingHints
from fedlap.coordinator.state.store import StateStore
from fedlap.coordinator.timeline.recorder import TimelineRecorder
from fedlap.coordinator.timeline.server_loads import LoadPoller
from fedlap.protocol.announcements import AnnouncedJob, AnnouncedRound, ClientReport, JobState
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.job_clients import JobClients
from fedlap.protocol.manifest import ManifestChain
from fedlap.protocol.operator_messages import RoundSummary
from fedlap.replication.storage.pin_scope import hold_pins
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.tasks import run_until_first_exit

logger = logging.getLogger(__name__)

_POLLS_PER_STALL_TIMEOUT = 30
_MAX_POLL_SECONDS = 0.1
# Until a round's end is near, its progress is read this often, within the limit in seconds.
_READINGS_PER_ROUND, _MAX_READING_INTERVAL_SECONDS = 240, 0.5
_COST_RETRY_SECONDS = 1.0


class JobRunner:
    def __init__(
        self,
        chain: ManifestChain,
        store: StateStore,
        pool: AggregatorPool,
        sealer: Sealer,
        find_outage: Callable[[], Reason | None],
        key_holders: KeyHolderClient,
        server_loads: LoadPoller,
    ) -> None:
        self.chain = chain
        self.job_id = chain.descriptor.job_id
        self._store = store
        self._pool = pool
        self._sealer = sealer
        self._find_outage = find_outage
        self._key_holders = key_holders
        self._tracked_number = 0
        """The newest round whose progress has been read."""
        self._last_step_seconds: dict[str, float] = {}
        self._load = AggregatorLoad(self.job.timing, chain.descriptor.spec.clients_per_round)
        self.feedback = FeedbackCollector(chain.descriptor)
        self.scheduler = Scheduler(chain.descriptor, self.job, get_time(), pool.get_fleet_sample())
        self.outcomes = ClientOutcomes(self.scheduler.invitations)
        inherited_round = max((cohort.round for cohort in self.job.cohorts), default=0)
        self._timeline = TimelineRecorder(self.scheduler.invitations.clients, inherited_round)
        self._server_loads, self._load_readings = server_loads, server_loads.readings
        self.change_count = 0
        self.incomplete_round: IncompleteRound | None = None
        self._uninvited_ids: set[str] = set()
        """The members of the open rounds that the allocator has withdrawn."""
        self._allocator = ClientAllocator()
        """It has no job until `run` replaces it."""
        self.member_ids: set[str] = set()
        self._announce_record()

    @property
    def job(self) -> JobRecord:
        return self._store.state.get_job(self.job_id)

    @property
    def is_running(self) -> bool:
        return self._job_state == "running"

    @property
    def poll_seconds(self) -> float:
        """The interval of the decisions while one may be due."""
        timeout_seconds = min(
            self._pool.timeout_seconds,
            max(
                self.scheduler.invitations.stall_timeout_seconds,
                self._pool.latencies.distance_timeout_seconds,
            ),
        )
        return min(timeout_seconds / _POLLS_PER_STALL_TIMEOUT, _MAX_POLL_SECONDS)

    @property
    def progress_interval_seconds(self) -> float:
        """The interval at which the deliveries must be read."""
        seconds = (self.scheduler.invitations.period_seconds or 0.0) / _READINGS_PER_ROUND
        return max(self.poll_seconds, min(seconds, _MAX_READING_INTERVAL_SECONDS))

    async def run(self, allocator: ClientAllocator) -> None:
        """Run rounds until the job leaves the phase "running". `allocator` must have the job."""
        failpoints.current_job_id.set(self.job_id)
        self._allocator = allocator
        try:
            await run_until_first_exit(self._track_progress(), self._perform_actions())
        finally:
            self.incomplete_round = None
            self._announce_record()
        if self.job.phase == "finished":
            summaries = self._list_recent_summaries()
            await self._store.update_job(
                self.job_id, lambda job: transitions.record_summaries(job, summaries)
            )

    def expects_commit(self, number: int) -> bool:
        """Return whether round `number` is open, and no round up to it has missed min_updates."""
        is_overdue = self.incomplete_round is not None and self.incomplete_round.is_overdue
        return self.is_running and self.chain.latest_version < number and not is_overdue

    def withdraw_client(self, client_id: str) -> None:
        if client_id in self.member_ids or client_id in self.scheduler.invitations.clients:
            self.scheduler.invitations.withdraw_client(client_id)
            self._uninvited_ids |= {client_id} & self.member_ids
            self.member_ids.discard(client_id)
            self.announce_change()

    def record_reports(self, reports: Sequence[ClientReport], *, is_replacement: bool = False) -> list[str]:
        """Return the clients that are invited and await that answer."""
        invitations = self.scheduler.invitations
        self.feedback.record_reports(reports, invitations.clients, self.chain.latest_version)
        if invitations.apply_revocations():
            # The readiness still lists the revoked clients, and the next cohort is selected from it.
            self.scheduler.refresh_plans(get_time(), is_forced=True)
            self.announce_change()
        invited_ids = invitations.record_reports(reports, get_time(), is_replacement=is_replacement)
        if returned_ids := self._uninvited_ids.intersection(invited_ids):
            self._uninvited_ids -= returned_ids
            self.member_ids |= returned_ids
            self.announce_change()
        # A new leader's first announcement must have deadlines, or clients would plan without them.
        is_takeover = self.scheduler.plan is None and any(report.is_inherited for report in reports)
        if is_takeover and self.scheduler.refresh_plans(get_time(), is_forced=True):
            self.announce_change()
        return invited_ids

    def create_announcement(self) -> tuple[AnnouncedJob, JobClients]:
        """Return the job's entry, and the clients that it still lacks."""
        invitations, now = self.scheduler.invitations, get_time()
        entry = AnnouncedJob(
            leader_seconds=now,
            state=self._job_state,
            latest_version=self.chain.latest_version,
            rounds=tuple(
                AnnouncedRound(
                    item.number,
                    (),
                    item.deadline and item.deadline - now,
                    item.transfer_seconds,
                    self._limit_stripes(item),
                    self._get_reduced_budget(item),
                )
                for item in self.scheduler.open_rounds
                if self._job_state != "ended"
            ),
            aggregator_weights=dict(self._load.weights),
            fleet_rates=self.scheduler.plan.rates if self.scheduler.plan else None,
            stall_timeout_seconds=invitations.stall_timeout_seconds,
            report_interval_seconds=invitations.report_interval_seconds,
        )
        member_ids = {item.round: invitations.clients.member_ids[item.round] for item in entry.rounds}
        return entry, JobClients(member_ids, invitations.list_unassigned_ids(), set(self._uninvited_ids))

    def _get_reduced_budget(self, open_round: RoundMachine) -> int | None:
        step_budget = self.scheduler.step_budgets[open_round.number]
        return step_budget if step_budget < self.job.spec.local_steps else None

    def _limit_stripes(self, open_round: RoundMachine) -> int | None:
        job, member_count = self.chain.descriptor, len(open_round.client_ids)
        limits = (
            open_round.plan.max_stripes if open_round.plan else None,
            count_storable_stripes(
                job, open_round.number, member_count, self._pool.list_spool_limits(self.job_id)
            ),
        )
        return min(filter(None, limits), default=None)

    def _announce_record(self) -> None:
        """Announce the committed record, which the chain and the scheduler must have reached."""
        job, self.position = self.job, self._store.position
        self._job_state: JobState = (
            "ended" if job.has_ended else "running" if job.phase == "running" else "idle"
        )
        member_ids = {client_id for cohort in job.cohorts for client_id in cohort.client_ids}
        self._uninvited_ids &= member_ids
        previous_ids, self.member_ids = self.member_ids, member_ids - self._uninvited_ids
        self._allocator.withdraw_shared_members(self.job_id, self.member_ids - previous_ids)
        self.announce_change()

    def announce_change(self) -> None:
        self.change_count += 1
        self._pool.changed.notify()

    async def _track_progress(self) -> None:
        """Keep deliveries and deadlines current, also during a commit."""
        announced_limits: dict[int, int | None] = {}
        while True:
            self._report_progress()
            self._pool.sample_load(self.job_id, self._load, get_time())
            has_new_deadline = self.scheduler.refresh_plans(get_time())
            self.outcomes.record_readiness()
            self._timeline.record_installs(get_time())
            limits = {item.number: self._limit_stripes(item) for item in self.scheduler.open_rounds}
            if has_new_deadline or any(announced_limits.get(key) != limit for key, limit in limits.items()):
                announced_limits = limits
                self.announce_change()
            await asyncio.sleep(self.progress_interval_seconds)

    def _report_progress(self) -> None:
        now = get_time()
        check_seconds = max((item.check_delay_seconds for item in self._pool.live.values()), default=0.0)
        for item in self.scheduler.open_rounds:
            progress = self._pool.pop_progress(
                self.job_id, item.number, is_first=item.number > self._tracked_number
            )
            self._tracked_number = max(self._tracked_number, item.number)
            new_rows = self.scheduler.record_progress(item, progress, now)
            self._timeline.record_progress(item, new_rows, check_seconds, now)
        self.incomplete_round = self._find_incomplete_round()
        self.scheduler.record_outage(self._find_outage() or self._find_storage_outage(), now)

    def _find_storage_outage(self) -> Reason | None:
        return self._pool.find_storage_outage(self.incomplete_round) if self.incomplete_round else None

    def _find_incomplete_round(self) -> IncompleteRound | None:
        for item in self.scheduler.open_rounds[:1]:
            is_open = item.phase in ("collecting", "extended")
            if (
                is_open
                and len(item.progress.delivered_ids) + item.progress.active_upload_count
                < self.chain.descriptor.min_updates
            ):
                return IncompleteRound(self.job_id, item.number, item.phase == "extended")
        return None

    async def _perform_actions(self) -> None:
        scheduler = self.scheduler
        while self.job.phase == "running":
            self._report_progress()
            is_accepted = self.job.latest_version <= self.job.get_accepted_version()
            if (reason := self.job.quality.divergence) and not is_accepted:
                logger.warning("job %s pauses: %s", self.job_id, reason)
                return await self._store.update_job(
                    self.job_id, lambda job: transitions.control_job(job, "pause", reason)
                )
            # Without an aggregator's updates, a round would be extended, or sealed with too few.
            is_incomplete = self._pool.awaits_first_answers and self.job.sealed_round is None
            match "wait" if is_incomplete else scheduler.decide_action(get_time()):
                case "seal" if await self._commit_round(scheduler.open_rounds[0]):
                    continue
                case "announce":
                    self.announce_change()
                case CohortChange() if not self.job.cohorts and self.chain.descriptor.guarantee:
                    await self._open_first_rounds()
                case CohortChange() as change:
                    await self._record_cohorts(change)
            await asyncio.sleep(self._compute_decision_seconds())

    def _compute_decision_seconds(self) -> float:
        """Return the time until the next decision. Long before a deadline, none is urgent."""
        min_seconds, seconds = self.poll_seconds / 2, self.progress_interval_seconds
        for oldest in self.scheduler.open_rounds[:1]:
            if seconds > 2 * min_seconds and oldest.phase == "collecting" and oldest.deadline is not None:
                return min(max(oldest.deadline - get_time(), min_seconds), seconds)
        return min_seconds

    async def _open_first_rounds(self) -> None:
        """Decide again, once the key holders' ledger has limited the budgets that the clients report."""
        supply = self.scheduler.invitations.supply
        if client_ids := supply.list_unchecked_ids():
            try:
                costs = await fetch_remaining_costs(self._key_holders, self.chain.descriptor, client_ids)
            except FedlapError as error:
                logger.warning("job %s awaits the key holders' costs: %s", self.job_id, error)
                return await asyncio.sleep(_COST_RETRY_SECONDS)
            supply.record_remainders(costs)
        if isinstance(change := self.scheduler.decide_action(get_time()), CohortChange):
            await self._record_cohorts(change)

    async def _record_cohorts(self, change: CohortChange) -> None:
        """Make the cohorts durable, and only then announce them."""
        await self._store.update_job(self.job_id, lambda job: transitions.record_cohorts(job, change.cohorts))
        self.scheduler.apply_record(self.job, get_time(), change.released_ids)
        self._announce_record()

    async def _commit_round(self, open_round: RoundMachine) -> bool:
        """Return False if this attempt failed."""
        with hold_pins():
            return await self._seal_and_commit(open_round)

    async def _seal_and_commit(self, open_round: RoundMachine) -> bool:
        scheduler, step_times = self.scheduler, dict[str, float]()
        failpoints.current_round.set(open_round.number)
        failpoints.step_times.set(step_times)
        version = await self._sealer.prepare_version(self.chain)
        if isinstance(version, SealFailed):
            open_round.handle_event(version, get_time())
            return False

        if block_change := version.manifest.change:
            await self._store.prefetch_round_blobs(
                [block_change.master, *block_change.list_permanent_blobs()]
            )
        summary = self._summarise_round(open_round, version, step_times)
        now = get_time()
        change = scheduler.plan_next_cohort(now, lambda: self._allocator.choose_surplus(self.job_id, now))
        summaries = (*self._list_recent_summaries(), summary)
        timing = TimingHints(
            block_seconds=scheduler.estimator.median_block_seconds,
            aggregator_weights=dict(self._load.weights),
            aggregator_busy_share=self._load.busy_share,
        )

        def record_commit(job: JobRecord) -> JobRecord:
            if block_change is None:
                job = transitions.record_evaluation(
                    job, version.manifest_digest, str(version.manifest.contributors), summary
                )
                return replace(
                    job,
                    quality=assess_comparison(
                        self.chain.descriptor, version.statistics, summary.counted_count
                    ),
                )
            job = replace(job, timing=timing)
            job = transitions.record_cohorts(job, change.cohorts)
            job = transitions.record_version(job, version.manifest_digest, block_change, summaries)
            quality = assess_quality(self.chain.descriptor, job.history, job.get_accepted_version())
            return replace(job, quality=quality)

        await self._store.update_job(self.job_id, record_commit)
        self._last_step_seconds = compute_step_seconds(*open_round.attempt_times, step_times)
        self.chain.append_manifest(version.manifest_bytes)
        self.feedback.discard_reports(open_round.number)
        self._load.close_round(open_round.number)
        if plan := open_round.plan:
            transfer_share = plan.transfer_seconds / plan.period_seconds
            scheduler.invitations.budget.saturation = self._load.compute_saturation(transfer_share)
        step_counts = [contribution.step_count for contribution in version.contributions]
        counted_ids = [contribution.client_id for contribution in version.contributions]
        self.outcomes.record_commit(open_round.client_ids, counted_ids, get_time())
        scheduler.apply_record(self.job, get_time(), change.released_ids, step_counts)
        self._timeline.record_commit(open_round, get_time())
        self._load_readings = self._server_loads.readings
        self._announce_record()
        fields = {
            "job_id": self.job_id,
            "counted_count": len(version.contributions),
            "step_seconds": self._last_step_seconds,
            "plan": scheduler.list_reasons(),
            "aggregator_busy_share": round(self._load.busy_share, 2),
            "aggregator_weights": self._load.weights,
        }
        logger.info("committed version %d", open_round.number, extra=fields)
        await failpoints.reach_step("commit.announced")
        failpoints.current_round.set(None)
        return True

    def _summarise_round(
        self, open_round: RoundMachine, version: PreparedVersion, step_times: Mapping[str, float]
    ) -> RoundSummary:
        measured_seconds = self.feedback.measure_train_seconds(open_round.number, len(version.contributions))
        if measured_seconds and (step_budget := self._get_reduced_budget(open_round)):
            measured_seconds *= step_budget / self.job.spec.local_steps
        released_share = None
        if masking := self.chain.descriptor.masking:
            released_count = count_released_stripes(version.contributions, masking.min_sum_size)
            released_share = released_count / masking.max_stripes
        summary = RoundSummary(
            round=open_round.number,
            block=open_round.block,
            committed_unix_seconds=get_time(),
            commit_seconds=get_time() - open_round.attempt_times[0],
            step_seconds=compute_step_seconds(*open_round.attempt_times, step_times),
            train_seconds=measured_seconds or (open_round.plan.train_seconds if open_round.plan else None),
            # The update of a member that was replaced may have arrived after all.
            assigned_count=len({*open_round.client_ids, *(item.client_id for item in version.contributions)}),
            counted_count=len(version.contributions),
            step_budget=self._get_reduced_budget(open_round),
            scheduled_steps=sum(contribution.step_count for contribution in version.contributions),
            prefetching_count=self.scheduler.invitations.catching_up_count,
            patch_size_bytes=version.manifest.change.patch_size_bytes if version.manifest.change else 0,
            refusal_counts=self._pool.count_refusals(self.job_id, open_round.number),
            released_share=released_share,
            was_paused=open_round.number <= self.job.resumed_version,
            phases=self._timeline.summarize_round(
                open_round, self._server_loads.measure_loads(self._load_readings)
            ),
        )
        if self.chain.descriptor.comparison:
            return replace(summary, scheduled_steps=None)
        return add_statistics(self.chain.descriptor, summary, version.statistics, self.job.history)

    def _list_recent_summaries(self) -> list[RoundSummary]:
        """Return the latest summary, with the steps and the installs that followed its own record."""
        summaries = list(self.job.history[-1:])
        if self._last_step_seconds:
            summaries[-1] = replace(summaries[-1], step_seconds=self._last_step_seconds)
        if summaries and (phases := summaries[-1].phases) and self.job.phase != "finished":
            summaries[-1] = replace(summaries[-1], phases=self._timeline.complete_phases(phases))
        return summaries
