"""Drives the rounds of the current job: the I/O around the scheduler's decisions."""

import asyncio
import logging
import time
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from fedlap import failpoints
from fedlap.coordinator.aggregators.load import AggregatorLoad
from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.clock import get_time
from fedlap.coordinator.commit.preparer import PreparedVersion
from fedlap.coordinator.commit.sealer import Sealer
from fedlap.coordinator.commit.selection import SealError
from fedlap.coordinator.commit.step_times import compute_step_seconds
from fedlap.coordinator.feedback.collector import FeedbackCollector
from fedlap.coordinator.feedback.losses import REPORT_WINDOW_ROUNDS, find_divergence
from fedlap.coordinator.scheduling.rounds import decide_round
from fedlap.coordinator.scheduling.scheduler import CohortChange, Scheduler
from fedlap.coordinator.state.service_state import (
    JobRecord,
    TimingHints,
    control_job,
    record_cohorts,
    record_summaries,
    record_version,
)
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.announcements import AnnouncedRound, Announcement, ClientReport, JobState
from fedlap.protocol.device_messages import RecordPosition
from fedlap.protocol.manifest import ManifestChain
from fedlap.protocol.operator_messages import RoundSummary
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_until_first_exit

logger = logging.getLogger(__name__)

# Aggregators are polled, and the oldest round is decided, this many times per stall timeout.
_POLLS_PER_STALL_TIMEOUT = 30
_UNMEASURED_POLL_SECONDS = 0.05
# Followers wait this share of the stall timeout for a silent leader: 5 s in a job with long rounds.
_LEADER_TIMEOUT_SHARE = 0.25
# With short rounds, a large cohort's commit needs more: it occupies the leader, and would occupy a successor.
_LEADER_TIMEOUT_SECONDS_PER_CLIENT = 5e-4
_MAX_COHORT_TIMEOUT_SECONDS = 2.0


class JobRunner:
    def __init__(
        self,
        chain: ManifestChain,
        store: StateStore,
        pool: AggregatorPool,
        sealer: Sealer,
        changed: ChangeSignal,
    ) -> None:
        """`changed` is notified when `create_announcement` has news for the clients."""
        self.chain = chain
        self.job_id = chain.descriptor.job_id
        self._store = store
        self._pool = pool
        self._sealer = sealer
        self._changed = changed
        self._progress_count = -1
        self._first_attempts: dict[int, tuple[float, float]] = {}
        self._last_step_seconds: dict[str, float] = {}
        self._load = AggregatorLoad(self.job.timing, chain.descriptor.spec.clients_per_round)
        self._divergence_reason = find_divergence(self.job)
        self.feedback = FeedbackCollector(chain.descriptor)
        self.scheduler = Scheduler(chain.descriptor, self.job, get_time())
        self.reason = ("starting", "the leader is loading the job")
        self.change_count = 0
        self._announce_record()

    @property
    def job(self) -> JobRecord:
        return self._store.state.get_job(self.job_id)

    @property
    def weights(self) -> Mapping[str, float]:
        """They change with a version, so that they cause no announcement of their own."""
        return self._load.weights

    async def run(self) -> None:
        """Run rounds until the job leaves the phase "running"."""
        try:
            await run_until_first_exit(self._run_rounds(), self._track_progress())
        finally:
            self._announce_record()
        if self.job.phase == "finished":
            await self._record_final_losses()

    def record_reports(self, reports: Sequence[ClientReport]) -> list[str]:
        """Return the clients that are invited and await that answer."""
        reports = [report for report in reports if report.check_in.job_id in (None, self.job_id)]
        invitations = self.scheduler.invitations
        self.feedback.record_reports(reports, invitations.clients, self.chain.latest_version)
        invited_ids = invitations.record_reports(reports, get_time())
        # A new leader's first announcement must have deadlines, or clients would plan without them.
        is_takeover = self.scheduler.plan is None and any(report.is_inherited for report in reports)
        if is_takeover and self.scheduler.refresh_plans(get_time(), is_forced=True):
            self._announce_change()
        return invited_ids

    def create_announcement(self, now: float) -> Announcement:
        invitations = self.scheduler.invitations
        return Announcement(
            position=self._position,
            number=0,
            job_id=self.job_id,
            job_state=self._job_state,
            latest_version=self.chain.latest_version,
            rounds=tuple(
                AnnouncedRound(
                    item.number, item.client_ids, item.deadline and item.deadline - now, item.transfer_seconds
                )
                for item in self.scheduler.open_rounds
                if self._job_state != "ended"
            ),
            unassigned_ids=invitations.list_unassigned_ids(),
            fleet_rates=self.scheduler.plan.rates if self.scheduler.plan else None,
            stall_timeout_seconds=invitations.stall_timeout_seconds,
            report_interval_seconds=invitations.report_interval_seconds,
        )

    def _announce_record(self) -> None:
        """Announce the committed record, which the chain and the scheduler must have reached."""
        job = self.job
        self._position = RecordPosition(self._store.epoch, self._store.sequence)
        self._job_state: JobState = (
            "ended" if job.has_ended else "running" if job.phase == "running" else "idle"
        )
        self._announce_change()

    def _announce_change(self) -> None:
        self.change_count += 1
        self._changed.notify()

    async def _run_rounds(self) -> None:
        while self.job.phase == "running":
            await self._advance_job()

    async def _track_progress(self) -> None:
        """Keep deliveries, deadlines and timeouts current, also during a commit."""
        invitations = self.scheduler.invitations
        while True:
            self._pool.timeout_seconds = stall_seconds = invitations.stall_timeout_seconds
            is_measured = invitations.period_seconds is not None
            self._store.set_leader_timeout(
                max(
                    _LEADER_TIMEOUT_SHARE * stall_seconds if is_measured else 0.0,
                    min(
                        _LEADER_TIMEOUT_SECONDS_PER_CLIENT * len(invitations.clients),
                        _MAX_COHORT_TIMEOUT_SECONDS,
                    ),
                )
            )
            self._pool.poll_seconds = (
                stall_seconds / _POLLS_PER_STALL_TIMEOUT if is_measured else _UNMEASURED_POLL_SECONDS
            )
            self._collect_deliveries()
            self._pool.sample_load(self.job_id, self._load, get_time())
            if self.scheduler.refresh_plans(get_time()):
                self._announce_change()
            await asyncio.sleep(self._pool.poll_seconds)

    def _collect_deliveries(self) -> None:
        if self._progress_count != self._pool.progress_count:
            self._progress_count = self._pool.progress_count
            for open_round in self.scheduler.open_rounds:
                progress = self._pool.get_progress(self.job_id, open_round.number)
                self.scheduler.record_deliveries(open_round, *progress, get_time())

    async def _advance_job(self) -> None:
        """Take the next action for the oldest open round, or wait for one poll interval."""
        self._collect_deliveries()
        scheduler, now = self.scheduler, get_time()
        if not self._pool.live:
            self.reason = ("no_aggregator", "no aggregator is reachable; start one")
        elif not scheduler.open_rounds:
            self.reason = ("waiting_for_clients", self._describe_readiness())
            await self._record_cohorts(scheduler.plan_first_cohorts(now))
        elif reason := self._divergence_reason or self.feedback.losses.find_diverged_round(
            scheduler.open_rounds, self.job.resumed_version
        ):
            logger.warning("job %s pauses: %s", self.job_id, reason)
            await self._store.update_job(self.job_id, lambda job: control_job(job, "pause", reason))
        else:
            open_round = scheduler.open_rounds[0]
            decision = decide_round(open_round, self.job.spec.clients_per_round, now)
            self.reason = (decision.reason_code, decision.reason)
            was_selected = self._pool.was_selected(self.job_id, open_round.number)
            if (decision.action == "seal" or was_selected) and await self._commit_round():
                return
            if decision.action == "extend":
                open_round.extend_deadline(scheduler.invitations.stall_timeout_seconds, now)
                self._announce_change()
            if decision.reason_code in ("below_min_updates", "measuring"):
                await self._record_cohorts(scheduler.plan_additions(now))
        await asyncio.sleep(self._pool.poll_seconds / 2)

    def _describe_readiness(self) -> str:
        invitations = self.scheduler.invitations
        refusal_count = sum(item.client_count for item in self.feedback.summarise_refusals())
        return (
            f"{invitations.describe_readiness()}; round 1 expects {invitations.cohort_size} "
            f"and needs min_updates = {self.chain.descriptor.min_updates}"
        ) + (f"; {refusal_count} clients cannot take part" if refusal_count else "")

    async def _record_cohorts(self, change: CohortChange) -> None:
        """Make the cohorts durable, and only then announce them."""
        if change.cohorts:
            await self._store.update_job(self.job_id, lambda job: record_cohorts(job, change.cohorts))
            self.scheduler.apply_record(self.job, get_time())
            self._announce_record()

    async def _commit_round(self) -> bool:
        """Seal and commit the oldest open round. Return False if this attempt failed."""
        scheduler, open_round = self.scheduler, self.scheduler.open_rounds[0]
        # Uploads that complete during the seal must not shorten commit_seconds.
        end_time = open_round.get_end_time(get_time())
        failpoints.current_round.set(open_round.number)
        step_times: dict[str, float] = {}
        failpoints.step_times.set(step_times)
        start = self._first_attempts.setdefault(open_round.number, (get_time() - end_time, time.monotonic()))
        self.reason = ("sealing", f"round {open_round.number} is being sealed and committed")
        try:
            version = await self._sealer.prepare_version(
                self.chain,
                self.job,
                scheduler.invitations.stall_timeout_seconds,
                scheduler.invitations.period_seconds,
            )
        except SealError as error:
            self.reason = (error.reason_code, str(error))
            if error.reason_code == "below_min_updates":
                # Some delivered updates cannot be counted, so only further ones can complete the round.
                open_round.min_updates = max(open_round.min_updates, len(open_round.delivered_ids) + 1)
            return False

        summary = self._summarise_round(version, end_time)
        summary = replace(summary, step_seconds=compute_step_seconds(*start, step_times))
        summaries = self.feedback.losses.merge_into_summaries(
            (*self._list_recent_summaries(), summary), version.held_out_losses
        )
        change = scheduler.plan_next_cohort(get_time())
        timing = TimingHints(
            block_seconds=dict(scheduler.estimator.block_seconds),
            aggregator_weights=dict(self._load.weights),
            aggregator_busy_share=self._load.busy_share,
        )

        def record_commit(job: JobRecord) -> JobRecord:
            job = record_cohorts(replace(job, timing=timing), change.cohorts)
            return record_version(job, version.manifest_digest, version.change, summaries)

        await self._store.update_job(self.job_id, record_commit)
        self._first_attempts, self._last_step_seconds = {}, compute_step_seconds(*start, step_times)
        self.chain.append_manifest(version.manifest_bytes)
        self.feedback.discard_reports(open_round.number)
        self._load.close_round(open_round.number)
        if plan := open_round.plan:
            transfer_share = plan.transfer_seconds / plan.period_seconds
            scheduler.invitations.budget.saturation = self._load.compute_saturation(transfer_share)
        step_counts = [contribution.step_count for contribution in version.contributions]
        scheduler.apply_record(self.job, get_time(), change.released_ids, step_counts)
        self._divergence_reason = find_divergence(self.job)
        self._announce_record()
        fields = {
            "counted_count": summary.counted_count,
            "plan": scheduler.list_reasons(),
            "aggregator_busy_share": round(self._load.busy_share, 2),
            "aggregator_weights": self._load.weights,
        }
        logger.info("committed version %d", summary.round, extra=fields)
        await failpoints.reach_step("commit.announced")
        failpoints.current_round.set(None)
        return True

    def _summarise_round(self, version: PreparedVersion, end_time: float) -> RoundSummary:
        open_round, now = self.scheduler.open_rounds[0], get_time()
        measured_seconds = self.feedback.measure_train_seconds(open_round.number, len(version.contributions))
        return RoundSummary(
            round=open_round.number,
            block=open_round.block,
            committed_unix_seconds=now,
            commit_seconds=now - end_time,
            train_seconds=measured_seconds or (open_round.plan.train_seconds if open_round.plan else None),
            assigned_count=len(open_round.client_ids),
            counted_count=len(version.contributions),
            counted_steps=sum(contribution.step_count for contribution in version.contributions),
            prefetching_count=len(self.scheduler.invitations.readiness.catching_up),
            patch_size_bytes=version.change.patch_size_bytes,
            refusal_counts=self._pool.count_refusals(open_round.number),
            train_loss=version.train_loss,
            held_out_loss=None,
            diverged_count=0,
            was_paused=open_round.number <= self.job.resumed_version,
        )

    def _list_recent_summaries(self) -> list[RoundSummary]:
        summaries = list(self.job.history[-REPORT_WINDOW_ROUNDS:])
        if self._last_step_seconds:
            summaries[-1] = replace(summaries[-1], step_seconds=self._last_step_seconds)
        return summaries

    async def _record_final_losses(self) -> None:
        """The last round's losses arrive after its announcement, while clients fetch the final version."""
        await asyncio.sleep(self.scheduler.invitations.stall_timeout_seconds)
        summaries = self.feedback.losses.merge_into_summaries(self._list_recent_summaries(), {})
        await self._store.update_job(self.job_id, lambda job: record_summaries(job, summaries))
