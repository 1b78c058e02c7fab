"""The settings of each run of a rehearsal."""

import difflib
import itertools
import math
from collections.abc import Mapping, Sequence
from typing import Annotated, Any, Literal, NamedTuple

import msgspec
from msgspec.structs import asdict, replace

from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec, WrittenJobSpec, validate_new_spec
from fedlap.protocol.validation import explain_error
from fedlap.simulation.scenario import FleetTable

MAX_RUN_COUNT = 100
_DEFAULT_COHORTS_PER_FLEET = 10
_UNEVEN_FLEET = {
    "uplink_factor": 0.5,
    "link_sigma": 0.5,
    "compute_sigma": 0.25,
    "reconnect_fraction": 0.05,
    "delayed_fraction": 0.01,
    "dropout_fraction": 0.06,
}
_ONLINE_WINDOWS = {"online_rounds": 120, "offline_rounds": 200}
# With _ONLINE_WINDOWS, a smaller fleet would often have less than one cohort online.
_MIN_COHORTS_FOR_WINDOWS = 5
_FLEET_KEYS = (
    *_UNEVEN_FLEET,
    *_ONLINE_WINDOWS,
    "daily_range",
    "day_rounds",
    "task_limit_rounds",
    "task_gap_rounds",
)
# A rehearsal has no evaluation by clients, no self-pause and no competing job.
_UNMODELLED_KEYS = ("divergence_factor", "gain_clip", "priority")


class RehearsalSettings(msgspec.Struct, frozen=True, kw_only=True):
    trained_clients: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 8
    """At most this many clients of a round train. Their updates stand for those of the whole cohort."""
    backend: Literal["auto", "engine", "pytorch"] = "auto"
    evaluation_count: Annotated[int, msgspec.Meta(ge=1, le=10_000)] = 10
    """Points of the loss curve after version 0."""
    block_parameters: Annotated[int, msgspec.Meta(ge=1, le=10**9)] | None = None
    """Plan the stripes, rate, noise and transfers of a model with blocks of this size."""
    tokens_per_second: Annotated[float, msgspec.Meta(ge=0.01, le=1e5)] = 16.0
    """Training speed of the median phone."""
    link_mbit_s: Annotated[float, msgspec.Meta(ge=0.01, le=1e5)] = 10.0
    """Download rate of the median phone."""
    harmful_share: Annotated[float, msgspec.Meta(ge=0, le=0.5)] = 0.0
    """Harmful updates per honest one. They reverse a client's gradient, at the norm that a search passes."""
    harmful_update: Literal["dense", "sparse"] = "dense"
    """A sparse one concentrates its norm on a few values."""


class RunSettings(NamedTuple):
    swept_values: dict[str, Any]
    spec: JobSpec
    rehearsal: RehearsalSettings
    fleet: FleetTable
    """Its size, train_seconds and transfer_ratio are placeholders."""


def list_runs(
    spec: JobSpec, overrides: Mapping[str, Any], sweep: Mapping[str, Sequence[Any]]
) -> list[RunSettings]:
    """Return one run for each combination of the values in `sweep`."""
    known_keys = [*JobSpec.__struct_fields__, *RehearsalSettings.__struct_fields__, *_FLEET_KEYS]
    for key in (*overrides, *sweep):
        if key not in known_keys:
            hint = "".join(
                f"; did you mean {name}?" for name in difflib.get_close_matches(key, known_keys, 1)
            )
            raise InvalidInputError(f"{key!r} is no setting of a job or a rehearsal{hint}")
    if not 1 <= (run_count := math.prod(map(len, sweep.values()))) <= MAX_RUN_COUNT:
        raise InvalidInputError(f"the sweep has {run_count:,} runs, expected 1 to {MAX_RUN_COUNT}")
    combinations = (dict(zip(sweep, values, strict=True)) for values in itertools.product(*sweep.values()))
    settings = {key: value for key, value in asdict(spec).items() if value is not msgspec.UNSET}
    return [_create_run({**settings, **overrides, **item}, item) for item in combinations]


def _refuse_unmodelled_keys(spec: JobSpec) -> None:
    for field in msgspec.structs.fields(JobSpec):
        if field.name in _UNMODELLED_KEYS and getattr(spec, field.name) != field.default:
            raise InvalidInputError(
                f"a rehearsal does not model {field.name}: rehearse a copy of the job file without that key"
            )
    if spec.eligibility and spec.fleet_size is None:
        raise InvalidInputError(
            "a rehearsal does not model eligibility: pass the number of eligible clients as "
            "`--set fleet_size=COUNT`, and their chats as --data"
        )


def _create_run(values: Mapping[str, Any], swept_values: dict[str, Any]) -> RunSettings:
    def convert_values(struct_type: type[Any], keys: Sequence[str], **defaults: float) -> Any:
        try:
            return msgspec.convert(
                defaults | {key: values[key] for key in keys if key in values}, struct_type
            )
        except msgspec.ValidationError as error:
            raise InvalidInputError(explain_error(error, struct_type)) from None

    spec = convert_values(WrittenJobSpec, JobSpec.__struct_fields__).get_spec()
    validate_new_spec(spec)
    if spec.kind != "training":
        raise InvalidInputError(
            f'a job of kind = "{spec.kind}" trains nothing to rehearse: use `fedlap eval`'
        )
    _refuse_unmodelled_keys(spec)
    spec = replace(spec, fleet_size=spec.fleet_size or _DEFAULT_COHORTS_PER_FLEET * spec.clients_per_round)
    rehearsal = convert_values(RehearsalSettings, RehearsalSettings.__struct_fields__)
    has_windows = spec.fleet_size >= _MIN_COHORTS_FOR_WINDOWS * spec.clients_per_round
    fleet = convert_values(
        FleetTable,
        _FLEET_KEYS,
        population=2,
        clients_per_round=2,
        train_seconds=1.0,
        **_UNEVEN_FLEET,
        **(_ONLINE_WINDOWS if has_windows else {}),
    )
    # JSON has no infinity.
    swept_values = {key: "inf" if value == math.inf else value for key, value in swept_values.items()}
    return RunSettings(swept_values, spec, rehearsal, fleet)
