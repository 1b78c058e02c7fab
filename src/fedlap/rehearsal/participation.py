"""Who sends what in each round, by the shipped scheduler on a modelled fleet."""

import random
from typing import NamedTuple

from msgspec.structs import replace

from fedlap.client.compute.schedule import add_margin
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import FULL_NORM_FACTOR
from fedlap.rehearsal.settings import RunSettings
from fedlap.simulation.fleet_model.service import Assumptions, Service
from fedlap.simulation.scenario import ModelTable, Scenario

_MAX_MODELLED_COHORT_SIZE = 200
_MAX_MODELLED_COHORT_COUNT = 150
# Per trained value.
_PRIVATE_PATCH_BITS = 6.0


class CountedUpdate(NamedTuple):
    phone_index: int
    step_count: int
    width: int
    norm_factor: int
    real_step_count: int | None = None
    """With round_seconds, the trainer's steps that fit in the time of the `step_count` scheduled ones."""


class Participation(NamedTuple):
    rounds: list[list[CountedUpdate]]
    fleet_scale: float
    """The real phones for which each modelled one stands."""
    commit_seconds: list[float]
    phone_seconds: float
    phone_count: float
    upload_bytes: float
    download_bytes: float
    revision_bytes: float
    """These five are totals of the real fleet. The last is the patches or raw blocks in download_bytes."""
    patch_bits: float
    """Per trained value, as revision_bytes assumes for patches."""


def _scale_fleet(job: JobDescriptor, cohort_size: int, population: int) -> JobDescriptor:
    """Return `job` for a smaller fleet, in which each phone has the same budget and rounds."""

    def scale_count(count: int) -> int:
        return max(count * cohort_size // job.spec.clients_per_round, 2)

    masking = job.get_masking()
    guarantee = masking.guarantee and replace(masking.guarantee, fleet_size=population)
    masking = replace(masking, min_sum_size=scale_count(masking.min_sum_size), guarantee=guarantee)
    spec = replace(job.spec, clients_per_round=cohort_size, fleet_size=population, min_updates=None)
    return replace(job, spec=spec, masking=masking, min_updates=scale_count(job.min_updates))


def simulate_participation(job: JobDescriptor, run: RunSettings, round_tokens: float) -> Participation:
    """`round_tokens` is the mean number of tokens in local_steps steps."""
    spec, blocks = job.spec, job.layout.blocks
    train_seconds = work_seconds = round_tokens / run.rehearsal.tokens_per_second
    if spec.round_seconds is not None:  # A Schedule extends a round that has no time for one step.
        train_seconds = max(spec.round_seconds, add_margin(work_seconds / spec.local_steps))
    cohort_size = min(spec.clients_per_round, _MAX_MODELLED_COHORT_SIZE)
    scale = spec.clients_per_round / cohort_size
    max_population = max(_MAX_MODELLED_COHORT_COUNT, spec.rounds // 2) * cohort_size
    population = min(round((spec.fleet_size or 0) / scale), max_population)
    parameter_count = sum(block.parameter_count for block in blocks) // len(blocks)
    transfer_ratio = 16 * parameter_count / (1e6 * run.rehearsal.link_mbit_s) / train_seconds
    scenario = Scenario(
        rounds=spec.rounds,
        seed=spec.seed,
        model=ModelTable(block_count=len(blocks), block_parameters=parameter_count),
        fleet=replace(
            run.fleet,
            train_seconds=train_seconds,
            population=population,
            clients_per_round=cohort_size,
            transfer_ratio=transfer_ratio,
        ),
    )
    patch_bits = _PRIVATE_PATCH_BITS if job.guarantee else Assumptions().patch_bits
    assumptions = Assumptions(patch_bits=patch_bits, work_ratio=work_seconds / train_seconds)
    service = Service(scenario, assumptions, _scale_fleet(job, cohort_size, population))
    phone_indexes = {client_id: index for index, client_id in enumerate(service.clients)}
    rounds, upload_sizes = list[list[CountedUpdate]](), list[int]()
    # The shipped RetrySchedule draws from the global generator, which the caller gets back unchanged.
    random_state = random.getstate()
    random.seed(spec.seed)
    figures = service.run_job()
    random.setstate(random_state)
    for number, updates in enumerate(figures.counted_updates, start=1):
        widths = {
            service.get_update_size(job.get_block(number), item): item for item in service.scheme.widths[::-1]
        }
        rounds.append([])
        for client_id, (step_count, size_bytes) in sorted(updates.items()):
            allowance = service.clients[client_id].allowance
            norm_factor = allowance.charge_round(number)[1] if allowance else FULL_NORM_FACTOR
            real_count = figures.real_step_counts.get((number, client_id))
            rounds[-1].append(
                CountedUpdate(
                    phone_indexes[client_id], step_count, widths[size_bytes], norm_factor, real_count
                )
            )
        upload_sizes.append(sum(size_bytes for _, size_bytes in updates.values()))
    if len(rounds) < spec.rounds:
        raise InvalidInputError(
            f"the job stalls after {len(rounds)} of {spec.rounds} rounds, in a modelled fleet of "
            f"{population:,} phones with {cohort_size} a round: {service.scheduler.reason.message}"
        )
    return Participation(
        rounds=rounds,
        fleet_scale=scale,
        commit_seconds=[time - figures.start_time for time in figures.commit_times],
        phone_seconds=scale
        * figures.summarise_run(service)["client_seconds_per_update"]
        * sum(map(len, rounds)),
        phone_count=scale * len(figures.steps_by_client),
        upload_bytes=scale * sum(upload_sizes),
        download_bytes=scale * figures.download_bytes,
        revision_bytes=scale * figures.revision_bytes,
        patch_bits=patch_bits,
    )
