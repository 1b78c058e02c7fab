"""One client in virtual time: charging windows, dropouts, catch-up, training and uploads."""

import bisect
import math
import random
from types import SimpleNamespace
from typing import TYPE_CHECKING, cast

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.allowance import Allowance
from fedlap.client.compute.schedule import Schedule, has_schedule
from fedlap.client.interfaces import RoundPlan
from fedlap.client.state.pacing import Pacer, RoundTimes, StepProgress
from fedlap.client.trainer import StepTimes
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.evaluation import get_measured_evaluation
from fedlap.simulation.scenario.plan import PhoneProfile

if TYPE_CHECKING:
    from fedlap.simulation.fleet_model.service import RoundTerms, Service

_MOVED_RETRY_SHARE = 0.3
_TLS_HANDSHAKE_BYTES = 2500
_REPLY_BYTES = 1500
# TCP/IP and TLS headers, and the acknowledgements that an upload causes on the downlink.
_WIRE_FACTOR = 1.05
_ACKNOWLEDGEMENT_SHARE = 0.03


class Client:
    """`_session` invalidates the scheduled events of a client that has stopped."""

    def __init__(self, service: "Service", profile: PhoneProfile, can_load: bool) -> None:
        self.profile, self.client_id = profile, profile.client_id
        self._service, self._clock, self._random = service, service.clock, service.random
        self._fleet = service.scenario.fleet
        self._can_load = can_load
        self._trained_rounds: set[int] = set()
        self._session = self._version = self._last_round = self.contributed_rounds = 0
        self._usable_at = self._base_usable_at = self._uplink_free_at = self._unfinished_seconds = 0.0
        self._is_loaded = self._is_training = self.is_stopped = self._knows_job = self.is_invited = False
        self._pacer = Pacer(service.descriptor)
        self._times: RoundTimes | None = None
        guarantee = service.descriptor.guarantee
        self.allowance = (
            Allowance(service.descriptor, compute_max_cost(guarantee.epsilon, guarantee.delta))
            if guarantee
            else None
        )
        # Its own generator gives every variant of the scheduler the same windows.
        self._window_random = random.Random(f"{service.scenario.seed}/{self.client_id}")
        self._window = service.availability.draw_first_window(0.0, self._window_random)
        self._schedule_window()
        self._clock.call_at(self._random.random() * service.arrival_seconds, self._check_in, 0)

    def create_check_in(self) -> CheckIn:
        task_end_seconds = max(self._task.limit - self._clock.now, 0) if self._task.limit < math.inf else None
        if not self._knows_job:
            return CheckIn(is_available=self._is_online, task_end_seconds=task_end_seconds)
        missing_bytes = round(
            max(self._usable_at - self._clock.now, 0) * self.profile.downlink_bytes_per_second
        )
        job = self._service.descriptor
        return CheckIn(
            job.job_id,
            self._version,
            pending_bytes=missing_bytes if self._is_loaded else None,
            loading_bytes=missing_bytes,
            is_available=self._is_online,
            contributed_rounds=self.contributed_rounds,
            budget=self.allowance.create_report() if self.allowance else None,
            pace=self._pacer.pace,
            finished_pace=self._pacer.finished_pace,
            upload_bytes_per_second=self._pacer.upload_rate.bytes_per_second,
            download_bytes_per_second=self._pacer.download_rate.bytes_per_second,
            task_end_seconds=task_end_seconds,
        )

    def accept_invitation(self) -> None:
        """Also handles every later announcement."""
        service, now = self._service, self._clock.now
        if not self.is_invited:
            self.is_invited = self._knows_job = True
            self.invited_at = now
            self._usable_at = self._base_usable_at = now + self._unfinished_seconds
            service.connected[self.client_id] = self
        self._pacer.fleet_rates = service.fleet_rates
        if missed_count := service.job.latest_version - self._version:
            size_bytes = _WIRE_FACTOR * service.compute_catch_up_bytes(missed_count)
            seconds = service.compute_transfer_seconds(size_bytes, self.profile.downlink_bytes_per_second)
            self._pacer.download_rate.add_sample(round(size_bytes / _WIRE_FACTOR), seconds, False)
            service.figures.download_bytes += size_bytes
            service.figures.revision_bytes += size_bytes
            seconds += service.latency_seconds * (min(missed_count, len(service.block_seconds)) - 1)
            seconds += service.draw_install_seconds()
            start_time = max(now, self._usable_at)
            self._pacer.install_seconds = start_time + seconds - now
            self._base_usable_at = self._usable_at if missed_count == 1 else start_time + seconds
            self._version, self._usable_at = service.job.latest_version, start_time + seconds
        self._clock.call_at(self._usable_at, self._finish_download, self._session)
        if self._base_usable_at < self._usable_at:
            self._clock.call_at(self._base_usable_at, self._start_round, self._session)

    def send_report(self) -> None:
        self._service.figures.download_bytes += _REPLY_BYTES
        self._service.report_client(self)

    def release_invitation(self, retry_seconds: float) -> None:
        if self.is_invited:
            self._stop_session()
        self._clock.call_at(self._clock.now + retry_seconds, self._check_in, self._session)

    def stop_process(self, duration_seconds: float, session: int | None = None) -> None:
        """Stop without a word. The new process has lost its measurements and its loaded model."""
        if session in (None, self._session):
            self._stop_session()
            self.is_stopped, self._is_loaded = True, False
            self._pacer = Pacer(self._service.descriptor)
            self._clock.call_at(self._clock.now + duration_seconds, self._restart_process)

    def _restart_process(self) -> None:
        self.is_stopped = False
        self._check_in(self._session)

    def _schedule_window(self) -> None:
        now = self._clock.now
        self._window, self._task = self._service.availability.find_task(
            self._window, now, self._window_random
        )
        self._is_online = self._task.start <= now
        self._clock.call_at(self._task.end if self._is_online else self._task.start, self._alternate_window)

    def _alternate_window(self) -> None:
        self._schedule_window()
        if self.is_invited:
            self._service.report_client(self)
        self._stop_session()
        self._pacer = Pacer(self._service.descriptor)
        self._check_in(self._session)

    def _stop_session(self) -> None:
        now = self._clock.now
        if self.is_invited:
            self._service.figures.invited_seconds += now - self.invited_at
            self._unfinished_seconds = max(self._usable_at - now, 0.0)
        if self._is_training:
            self._service.figures.trained_steps += int((now - self._started_at) / self._step_seconds)
            self._trained_rounds -= {self._last_round}
        self._session += 1
        self.is_invited = self._is_training = False
        self._service.connected.pop(self.client_id, None)

    def _check_in(self, session: int) -> None:
        if session == self._session and self._is_online and not self.is_stopped and not self.is_invited:
            self._service.figures.download_bytes += _TLS_HANDSHAKE_BYTES
            self.send_report()

    def _finish_download(self, session: int) -> None:
        if session == self._session and self._clock.now >= self._usable_at:
            if not self._is_loaded and self._can_load:
                self._is_loaded = True
                self.send_report()
            self._start_round(session)

    def _start_round(self, session: int) -> None:
        service, now, pacer = self._service, self._clock.now, self._pacer
        if session != self._session or self._is_training or not self._is_loaded:
            return
        for number, terms in service.rounds.items():
            if number in self._trained_rounds or self.client_id not in terms.client_ids:
                continue
            if not pacer.can_fit_step(terms.block, self._get_deadline(terms) - now):
                continue
            if self.allowance and not self.allowance.can_afford([number]):
                continue
            is_latest = service.descriptor.get_base_version(number) == self._version
            if now < (self._usable_at if is_latest else self._base_usable_at):
                return
            train_seconds = service.block_seconds[terms.block] / self.profile.speed
            work_seconds = service.work_ratio * train_seconds * self._random.gauss(1.003, 0.003)
            self._step_seconds = self._real_step_seconds = work_seconds / service.job.spec.local_steps
            self._times, self._delay_seconds, self._started_at = None, service.encode_seconds, now
            if has_schedule(service.descriptor):
                self._follow_schedule(number, terms.block)
            self._is_training, self._last_round = True, number
            self._trained_rounds = {number, *self._trained_rounds.intersection(service.rounds)}
            pacer.record_round_start(now)
            if self._random.random() < self._fleet.dropout_fraction:
                absence_seconds = self._random.uniform(1, 5) * self._fleet.train_seconds
                stop_time = now + self._random.random() * train_seconds
                self._clock.call_at(stop_time, self.stop_process, absence_seconds, session)
            step_count = min(2, service.job.spec.local_steps)
            first_step_time = self._started_at + step_count * self._step_seconds
            self._clock.call_at(first_step_time, self._continue_round, session, number, terms, step_count)
            return

    def _follow_schedule(self, number: int, block: int) -> None:
        """Take the public times of a scheduled round: the paired evaluation, the grace and the encoding."""
        job, steps = self._service.descriptor, StepTimes(self._step_seconds, self._step_seconds)
        schedule = Schedule(job.spec, steps, encoding_seconds=self._service.encode_seconds)
        reference_blocks: dict[int, str] | None = {} if get_measured_evaluation(job, number) else None
        self._times = schedule.compute_round_times(
            cast(
                RoundPlan,
                SimpleNamespace(
                    block=block, reference_blocks=reference_blocks, step_count=job.spec.local_steps
                ),
            )
        )
        if job.spec.round_seconds is not None:
            self._step_seconds = self._times.step_seconds
        self._started_at += self._times.lead_seconds
        self._delay_seconds = self._times.grace_seconds + schedule.max_encoding_seconds

    def _get_deadline(self, terms: "RoundTerms") -> float:
        return min(terms.deadline, self._task.limit)

    def _continue_round(self, session: int, number: int, terms: "RoundTerms", step_count: int) -> None:
        """Skip to the step after which the pacer stops with the current deadline, or end the round."""
        if session != self._session:
            return
        pacer, local_steps, step_seconds = self._pacer, self._service.job.spec.local_steps, self._step_seconds
        first_step = StepProgress(
            1, self._started_at, step_seconds, self._started_at + step_seconds, times=self._times
        )
        had_pace = pacer.pace is not None
        pacer.record_steps(number, first_step)
        stop_time = pacer.compute_stop_time(terms.block, self._get_deadline(terms), terms.transfer_seconds)

        def get_progress(count: int) -> StepProgress:
            return first_step.add_step(count, self._started_at + count * step_seconds, local_steps, stop_time)

        progress = get_progress(step_count)
        if progress.should_continue and number in self._service.rounds:
            pacer.record_steps(number, progress)
            last_count = local_steps
            if not get_progress(local_steps - 1).should_continue:
                counts = range(local_steps)
                last_count = bisect.bisect(
                    counts, False, step_count, key=lambda n: not get_progress(n).should_continue
                )
            end_time = self._started_at + last_count * step_seconds
            self._clock.call_at(end_time, self._continue_round, session, number, terms, last_count)
            if not had_pace:
                self.send_report()
            return
        self._is_training = False
        if self.allowance:
            self.allowance, _ = self.allowance.charge_round(number)
        pacer.record_round_end(number, progress._replace(should_continue=False), self._clock.now)
        self._service.figures.trained_steps += step_count
        if self._service.job.spec.round_seconds is not None:
            real_count = math.ceil(step_count * step_seconds / self._real_step_seconds)
            self._service.figures.real_step_counts[number, self.client_id] = real_count
        grace_seconds = self._times.grace_seconds if self._times else 0.0
        remaining_seconds = self._get_deadline(terms) - self._clock.now - grace_seconds
        width = pacer.choose_width(terms.block, remaining_seconds, terms.transfer_seconds, terms.max_stripes)
        self._service.figures.widths.append(self._service.scheme.get_bits(width))
        pacer.record_encoding(self._delay_seconds - grace_seconds)
        if self._random.random() >= self._fleet.delayed_fraction / 2 + self._fleet.invalid_fraction:
            size_bytes = self._service.get_update_size(terms.block, width)
            self.start_upload(number, step_count, size_bytes, self._delay_seconds)
        self._start_round(session)

    def start_upload(self, number: int, step_count: int, size_bytes: int, delay_seconds: float = 0.0) -> None:
        service = self._service
        seconds = service.compute_transfer_seconds(
            _WIRE_FACTOR * size_bytes, self.profile.uplink_bytes_per_second
        )
        end_time = max(self._clock.now + delay_seconds, self._uplink_free_at) + seconds
        if self._random.random() < self._fleet.reconnect_fraction:
            is_moved = self._random.random() < _MOVED_RETRY_SHARE
            end_time += 4 * service.latency_seconds + is_moved * self._random.uniform(0.25, 0.75) * seconds
        self._uplink_free_at = min(
            end_time, service.rounds[number].deadline if number in service.rounds else 0
        )
        service.figures.download_bytes += _ACKNOWLEDGEMENT_SHARE * size_bytes
        service.uploading[number][self.client_id] = self._session
        self._clock.call_at(
            end_time, self._finish_upload, self._session, number, step_count, size_bytes, seconds
        )

    def _finish_upload(
        self, session: int, number: int, step_count: int, size_bytes: int, seconds: float
    ) -> None:
        self._service.uploading[number].pop(self.client_id, None)
        if session == self._session:
            had_rate = self._pacer.upload_rate.bytes_per_second is not None
            self._pacer.upload_rate.add_sample(size_bytes, seconds, True)
            if number in self._service.rounds:
                self.contributed_rounds += 1
                self._service.updates[number][self.client_id] = (step_count, size_bytes)
            if not had_rate:
                self.send_report()
