"""The figures of report.json that the model can predict."""

import itertools
import statistics
from collections import Counter
from collections.abc import Mapping
from typing import TYPE_CHECKING

from fedlap.aggregation.sizing.tuning import estimate_noise_variance
from fedlap.protocol.operator_messages import RoundSummary
from fedlap.simulation.scenario import Fault

if TYPE_CHECKING:
    from fedlap.simulation.fleet_model.client import Client
    from fedlap.simulation.fleet_model.service import Service


class Figures:
    def __init__(self) -> None:
        self.start_time = self.end_time = self.download_bytes = self.invited_seconds = 0.0
        self.revision_bytes = 0.0
        """The part of download_bytes that is patches or raw blocks."""
        self.real_step_counts: dict[tuple[int, str], int] = {}
        """By round and client id, with round_seconds: the trainer's steps that fit in the scheduled ones."""
        self.trained_steps = self.best_steps = self.max_committed_cohort_size = self.max_cohort_size = 0
        self.commit_times: list[float] = []
        self.update_counts: list[int] = []
        self.counted_updates: list[dict[str, tuple[int, int]]] = []
        """For each round, the steps and the size in bytes, by client id."""
        self.widths: list[float] = []
        self.faults: list[Fault] = []
        self.steps_by_client: Counter[str] = Counter()

    def record_round(
        self, summary: RoundSummary, step_counts: Mapping[str, int], clients_per_round: int
    ) -> None:
        self.commit_times.append(summary.committed_unix_seconds)
        self.steps_by_client.update(step_counts)
        self.best_steps += sum(sorted(step_counts.values(), reverse=True)[:clients_per_round])
        self.update_counts.append(len(step_counts))
        self.max_committed_cohort_size = max(self.max_committed_cohort_size, summary.assigned_count)

    @staticmethod
    def get_median_rate(clients: Mapping[str, "Client"]) -> float:
        return statistics.median(client.profile.downlink_bytes_per_second for client in clients.values())

    def summarise_run(self, service: "Service") -> dict[str, float]:
        spec, profiles = service.job.spec, [client.profile for client in service.clients.values()]
        if len(self.commit_times) < spec.rounds:
            return {"rounds_committed": len(self.commit_times)}
        job, noise = service.descriptor, 0.0
        if job.guarantee:
            noise = (
                job.get_masking().noise_multiplier
                / job.guarantee.mean_norm
                * estimate_noise_variance(job, job.guarantee.noise_correlation) ** 0.5
            )
        counted_steps = self.steps_by_client.total()
        counted_work = self.best_steps / (spec.rounds * spec.clients_per_round * spec.local_steps)
        train_seconds = sum(service.block_seconds[block] for block in service.descriptor.schedule)
        periods = [later - earlier for earlier, later in itertools.pairwise(self.commit_times)] or [0.0]

        open_seconds = sum(self.end_time - client.invited_at for client in service.connected.values())

        def compute_slow_share(attribute: str) -> float:
            slowest = sorted(profiles, key=lambda profile: getattr(profile, attribute))[: len(profiles) // 4]
            return sum(self.steps_by_client[profile.client_id] for profile in slowest) / counted_steps

        return {
            "effective_ratio": (self.end_time - self.start_time) / train_seconds / counted_work,
            "counted_work": counted_work,
            "coverage": len(self.steps_by_client) / len(profiles),
            "slow_link_share": compute_slow_share("link_factor"),
            "slow_compute_share": compute_slow_share("speed"),
            "discarded_work": 1 - counted_steps / self.trained_steps,
            "mean_upload_bits": statistics.fmean(self.widths),
            "download_kb_per_update": self.download_bytes / sum(self.update_counts) / 1000,
            "client_seconds_per_update": (self.invited_seconds + open_seconds) / sum(self.update_counts),
            "last_pass_updates": statistics.fmean(self.update_counts[-len(service.block_seconds) :]),
            "noise_deviation": noise * spec.clients_per_round / statistics.fmean(self.update_counts),
            "round_seconds_p50": statistics.median(periods),
            "round_seconds_max": max(periods),
            "max_selection_factor": self.max_cohort_size / spec.clients_per_round,
            "max_committed_cohort_factor": self.max_committed_cohort_size / spec.clients_per_round,
        }
