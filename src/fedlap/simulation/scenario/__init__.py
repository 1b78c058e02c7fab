"""Scenario files: their tables, defaults and `--set` overrides. ../README.md lists the keys."""

import importlib.metadata
import math
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any, Final, Literal

import msgspec

from fedlap.protocol.attributes import create_attributes
from fedlap.protocol.eligibility import is_eligible
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec, WrittenJobSpec
from fedlap.protocol.layout import MAX_BLOCK_PARAMETERS
from fedlap.protocol.privacy import DEMO_POLICY, PrivacyPolicy
from fedlap.protocol.validation import explain_error
from fedlap.simulation.scenario.availability import AvailabilityModel
from fedlap.storage.toml_files import convert_document, read_toml_file

JOB_ID = "simulation"
"""That of the main job."""

FaultPhase = Literal["upload", "seal", "release", "commit", "download"]
FaultAction = Literal[
    "kill",
    "pause",
    "partition",
    "slow_link",
    "slow_cpu",
    "hang_fsync",
    "hang_load",
    "wipe_disk",
    "restore_old_disk",
    "corrupt_disk",
    "fill_disk",
    "rolling_restart",
]
FaultTarget = Literal[
    "leader",
    "follower",
    "aggregator",
    "key_holder",
    "all_coordinators",
    "all_aggregators",
    "all_key_holders",
    "all_servers",
    "site",
    "clients",
]
SERVER_ACTIONS: Final = ("slow_link", "slow_cpu", "hang_fsync", "rolling_restart")
"""These do not apply to clients."""
CutDirection = Literal["both", "outgoing", "incoming"]
_DEFAULT_CPU_SHARE = 0.1

SYNTHETIC_COMMON_DEVIATION, SYNTHETIC_OWN_DEVIATION = 1e-4, 2.5e-4
SYNTHETIC_UPDATE_RMS = math.hypot(SYNTHETIC_COMMON_DEVIATION, SYNTHETIC_OWN_DEVIATION)

_Fraction = Annotated[float, msgspec.Meta(ge=0, le=1)]
_NonNegative = Annotated[float, msgspec.Meta(ge=0, le=1e7)]
_Positive = Annotated[float, msgspec.Meta(gt=0, le=1e7)]
_Sigma = Annotated[float, msgspec.Meta(ge=0, le=10)]
_PositiveCount = Annotated[int, msgspec.Meta(ge=1)]


class _Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class ModelTable(_Table, frozen=True, omit_defaults=True):
    name: str | None = None
    block_count: Annotated[int, msgspec.Meta(ge=1, le=1024)] = 0
    block_parameters: Annotated[int, msgspec.Meta(ge=1, le=MAX_BLOCK_PARAMETERS)] = 0

    def __post_init__(self) -> None:
        synthetic_keys = (self.block_count, self.block_parameters)
        if any(synthetic_keys) if self.name else not all(synthetic_keys):
            raise ValueError("set either name, or both block_count and block_parameters")


class DataTable(_Table, frozen=True):
    train: str | None = None
    eval: str | None = None


class ClusterTable(_Table, frozen=True):
    coordinators: Literal[1, 3, 5] = 3
    aggregators: Annotated[int, msgspec.Meta(ge=1, le=200)] = 2
    key_holders: Literal[1, 3] | None = None
    sites: Annotated[int, msgspec.Meta(ge=1, le=8)] = 1
    site_round_trip_ms: Annotated[float, msgspec.Meta(ge=0, le=10_000)] = 0.0
    site_mbit_s: Annotated[float, msgspec.Meta(ge=0, le=1e5)] = 0.0
    """For the servers of each pair of sites, in each direction. 0 is unlimited."""

    @property
    def key_holder_count(self) -> int:
        return self.key_holders or min(self.coordinators, 3)


class PhoneGroup(_Table, frozen=True):
    share: _Fraction
    attributes: dict[str, str | int | float | bool]

    def __post_init__(self) -> None:
        try:
            create_attributes(self.attributes, "")
        except InvalidInputError as error:
            raise ValueError(str(error)) from error


class FleetTable(_Table, frozen=True):
    population: Annotated[int, msgspec.Meta(ge=2, le=1_000_000)]
    clients_per_round: Annotated[int, msgspec.Meta(ge=2)]
    train_seconds: _Positive = 4.0
    transfer_ratio: _NonNegative = 1.0
    uplink_factor: _Positive = 1.0
    link_sigma: _Sigma = 0.0
    compute_sigma: _Sigma = 0.0
    examples_zipf: _Sigma = 0.0
    median_example_count: _NonNegative = 0.0
    reconnect_fraction: _Fraction = 0.0
    delayed_fraction: _Fraction = 0.0
    dropout_fraction: _Fraction = 0.0
    online_rounds: _NonNegative = 0.0
    offline_rounds: _NonNegative = 0.0
    daily_range: Annotated[float, msgspec.Meta(ge=1, le=1000)] = 1.0
    day_rounds: _NonNegative = 0.0
    task_limit_rounds: _NonNegative = 0.0
    task_gap_rounds: _NonNegative = 0.0
    invalid_fraction: _Fraction = 0.0
    groups: tuple[PhoneGroup, ...] = ()

    def __post_init__(self) -> None:
        if (share := round(sum(group.share for group in self.groups), 9)) > 1:
            raise ValueError(f"the shares of the groups add up to {share:g}, which exceeds 1")
        if self.task_gap_rounds and not self.task_limit_rounds:
            raise ValueError("task_gap_rounds needs task_limit_rounds")
        if self.daily_range > 1 and not (self.day_rounds and self.online_rounds and self.offline_rounds):
            raise ValueError("daily_range needs day_rounds, online_rounds and offline_rounds")
        model = self.create_availability_model()
        if self.daily_range > 1 and (share := model.mean_online_share + model.daily_amplitude) >= 1:
            raise ValueError(f"daily_range ({self.daily_range:g}) needs an online share of {share:.0%}")

    def get_attributes(self, group_index: int) -> dict[str, str | int | float | bool]:
        """The phones of no group have the index len(groups), and no attributes."""
        return self.groups[group_index].attributes if group_index < len(self.groups) else {}

    def count_eligible_phones(self, spec: JobSpec) -> int:
        shares, release = [group.share for group in self.groups], importlib.metadata.version("fedlap")
        eligible_share = sum(
            share
            for index, share in enumerate([*shares, 1 - sum(shares)])
            if is_eligible(spec.eligibility, create_attributes(self.get_attributes(index), release))
        )
        return round(self.population * eligible_share)

    def create_availability_model(self) -> AvailabilityModel:
        return msgspec.convert(self, AvailabilityModel, from_attributes=True)


class Fault(_Table, frozen=True):
    round: _PositiveCount
    phase: FaultPhase = "upload"
    action: FaultAction = "kill"
    target: FaultTarget = "leader"
    count: _PositiveCount = 1
    duration_seconds: _NonNegative = 10.0
    """Time until the target is restarted, resumed or healed. 0 is never. A rolling_restart ignores it."""
    peer: FaultTarget | None = None
    """For partition and slow_link: whose traffic with the target is affected. None is everyone's."""
    direction: CutDirection = "both"
    """For a partition: which of the target's connections are cut, by the side that opened them."""
    link_mbit_s: Annotated[float, msgspec.Meta(ge=0.01, le=1e5)] = 1.0
    """For slow_link."""
    cpu_share: Annotated[float, msgspec.Meta(ge=0.01, lt=1)] = _DEFAULT_CPU_SHARE
    """For slow_cpu: the share of each 100 ms in which the target's processes run."""

    def __post_init__(self) -> None:
        if self.peer and self.action not in ("partition", "slow_link"):
            raise ValueError(f'peer needs action = "partition" or "slow_link", not "{self.action}"')
        if self.direction != "both" and self.action != "partition":
            raise ValueError(f'direction needs action = "partition", not "{self.action}"')
        if self.cpu_share != _DEFAULT_CPU_SHARE and self.action != "slow_cpu":
            raise ValueError(f'cpu_share needs action = "slow_cpu", not "{self.action}"')
        if self.action in (SERVER_ACTIONS if self.target == "clients" else ("hang_load",)):
            raise ValueError(f'action "{self.action}" does not apply to target "{self.target}"')

    def describe_action(self) -> str:
        peer = f" from {self.peer}" if self.peer else ""
        return f"{self.action} {self.target}{peer}" + (
            "" if self.direction == "both" else f" ({self.direction})"
        )


class Scenario(_Table, frozen=True, omit_defaults=True):
    rounds: _PositiveCount
    model: ModelTable
    fleet: FleetTable
    seed: Annotated[int, msgspec.Meta(ge=0, le=2**53)] = 1
    data: DataTable = DataTable()
    job: dict[str, Any] = msgspec.field(default_factory=dict)
    other_jobs: tuple[dict[str, Any], ...] = ()
    """Each has start_round and the keys of a job file."""
    cluster: ClusterTable = ClusterTable()
    faults: tuple[Fault, ...] = ()

    def __post_init__(self) -> None:
        if self.is_synthetic and (self.data.train or self.data.eval):
            raise ValueError("[data] needs model.name; a synthetic model trains on no data")
        if not self.is_synthetic and self.fleet.median_example_count:
            raise ValueError(
                "fleet.median_example_count needs a synthetic model; data.train has the examples"
            )
        if not self.is_synthetic and self.data.train is None:
            raise ValueError("model.name needs data.train")
        for key in ("rounds", "clients_per_round"):
            if key in self.job:
                raise ValueError(f"job.{key} is set by {key if key == 'rounds' else 'fleet.' + key}")
        try:
            self.create_job_spec()
        except msgspec.ValidationError as error:
            raise ValueError(f"[job]: {explain_error(error, WrittenJobSpec)}") from error
        for index, job_id in enumerate(self.list_job_ids()[1:]):
            self._check_other_job(f"other_jobs[{index}]", job_id)
        for index, fault in enumerate(self.faults):
            self._check_fault(index, fault)

    @property
    def is_synthetic(self) -> bool:
        return self.model.name is None

    def list_job_ids(self) -> list[str]:
        return [JOB_ID, *(f"other-{index + 1}" for index in range(len(self.other_jobs)))]

    def get_start_round(self, job_id: str) -> int:
        """Return the round of the main job at whose opening `job_id` is submitted."""
        return msgspec.convert(self._get_job_keys(job_id).get("start_round", 1), int)

    def _get_job_keys(self, job_id: str) -> dict[str, Any]:
        sizes = {"rounds": self.rounds, "clients_per_round": self.fleet.clients_per_round}
        return dict((self.job | sizes, *self.other_jobs)[self.list_job_ids().index(job_id)])

    def create_job_spec(self, job_id: str = JOB_ID) -> JobSpec:
        keys = self._get_job_keys(job_id)
        if job_id != JOB_ID:
            keys.pop("start_round", None)
        defaults: dict[str, Any] = {"seed": self.seed + self.list_job_ids().index(job_id)}
        if self.is_synthetic:
            defaults |= {"update_rms": SYNTHETIC_UPDATE_RMS}
        if keys.get("kind") == "evaluation":
            defaults |= {"baseline": f"{JOB_ID}@0", "candidate": JOB_ID}
        spec = msgspec.convert(defaults | keys, WrittenJobSpec).get_spec()
        fleet_size = max(self.fleet.count_eligible_phones(spec), spec.clients_per_round)
        return spec if "fleet_size" in keys else msgspec.structs.replace(spec, fleet_size=fleet_size)

    def create_policy(self) -> PrivacyPolicy:
        """Return the production policy, or for real training the demo's. It permits what the jobs state."""
        specs, policy = list(map(self.create_job_spec, self.list_job_ids())), DEMO_POLICY
        if self.is_synthetic:
            policy = PrivacyPolicy()
            if (cohort_size := min(spec.clients_per_round for spec in specs)) < policy.min_sum_size:
                policy = PrivacyPolicy(min_sum_size=max(cohort_size // 2, DEMO_POLICY.min_sum_size))
        for spec in specs:
            if float(spec.privacy_epsilon or 0) > policy.job_epsilon:
                policy = msgspec.structs.replace(policy, max_epsilon=spec.privacy_epsilon)
        return policy

    def _check_other_job(self, name: str, job_id: str) -> None:
        if not self.is_synthetic:
            raise ValueError("other_jobs needs a synthetic model")
        start_round = self._get_job_keys(job_id).get("start_round", 1)
        if type(start_round) is not int or not 1 <= start_round <= self.rounds:
            raise ValueError(f"{name}.start_round ({start_round!r}) must be from 1 to rounds ({self.rounds})")
        try:
            self.create_job_spec(job_id)
        except msgspec.ValidationError as error:
            raise ValueError(f"{name}: {explain_error(error, WrittenJobSpec)}") from error

    def _check_fault(self, index: int, fault: Fault) -> None:
        if fault.round > self.rounds:
            raise ValueError(f"faults[{index}].round ({fault.round}) exceeds rounds ({self.rounds})")
        target_count = {
            "leader": 1,
            "key_holder": 1,
            "follower": self.cluster.coordinators - 1,
            "aggregator": self.cluster.aggregators,
            "clients": self.fleet.population,
        }.get(fault.target, fault.count)
        if fault.count > target_count:
            raise ValueError(
                f"faults[{index}].count ({fault.count}) exceeds the {target_count} of target {fault.target}"
            )


def load_scenario(path: Path, overrides: Sequence[str] = ()) -> Scenario:
    """Read the scenario at `path`, apply `table.key=value` overrides and make its paths absolute."""
    document = read_toml_file(path)
    for override in overrides:
        _apply_override(document, override)
    return _resolve_paths(convert_document(document, Scenario, path), path.resolve().parent)


def parse_value(text: str, option: str) -> Any:
    """Return `text` as a TOML value, or else as a string. `option` names it in an error."""
    try:
        return tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        return text
    except RecursionError:
        raise InvalidInputError(f"{option}: arrays or tables are nested too deeply") from None


def _apply_override(document: dict[str, Any], override: str) -> None:
    key_path, separator, text = override.partition("=")
    if not separator:
        raise InvalidInputError(f"--set expects table.key=value, got {override!r}")
    value = parse_value(text, f"--set {key_path}")
    *table_names, key = key_path.strip().split(".")
    table = document
    for table_name in table_names:
        table = table.setdefault(table_name, {})
        if not isinstance(table, dict):
            raise InvalidInputError(f"--set {key_path}: {table_name} is not a table")
    table[key] = value


def _resolve_paths(scenario: Scenario, directory: Path) -> Scenario:
    def resolve_path(path: str | None) -> str | None:
        return path and str((directory / path).resolve())

    model = scenario.model
    if model.name is not None and (directory / model.name).is_dir():
        model = ModelTable(name=resolve_path(model.name))
    data = DataTable(train=resolve_path(scenario.data.train), eval=resolve_path(scenario.data.eval))
    return msgspec.structs.replace(scenario, model=model, data=data)
