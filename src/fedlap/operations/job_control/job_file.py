"""Job files, and the JOB@VERSION notation."""

import os
from pathlib import Path
from typing import Literal, get_args

from msgspec.structs import replace

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.sizing.job_plan import plan_job
from fedlap.model.importer import InspectModel, WriteBlob, import_checkpoint
from fedlap.protocol.encoding import compute_chunks_digest
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor, JobSpec, WrittenJobSpec, create_descriptor, validate_new_spec
from fedlap.protocol.key_holder_messages import FleetCosts, PolicyReply
from fedlap.protocol.operator_messages import ImportedModel, InheritedKey
from fedlap.protocol.periods import parse_period
from fedlap.protocol.privacy import DEFAULT_EPSILON, DEFAULT_MIN_SUM_SIZE, DEMO_POLICY, PrivacyPolicy
from fedlap.storage.toml_files import convert_document, read_toml_file

UNSUBMITTED_JOB_ID = "unsubmitted"


class _JobFile(WrittenJobSpec, frozen=True, kw_only=True):
    model: str | None = None
    trainer: Literal["transformers", "custom"] = "transformers"
    """The value "custom" skips the checks for the shipped trainer, as does a model without config.json."""


def read_job_file(path: Path, **inherited_keys: object) -> tuple[JobSpec, str | None]:
    """Return the specification and the model: a hub name, or a directory relative to the file."""
    document = read_toml_file(path)
    defaults = {"rounds": 1} if document.get("kind") == "evaluation" else {}
    job_file = convert_document(defaults | inherited_keys | document, _JobFile, path)
    if job_file.kind == "evaluation" and job_file.model:
        raise InvalidInputError(f"{path}: an evaluation has baseline and candidate in place of model")
    model = job_file.model
    if model and (directory := path.parent / os.path.expanduser(model)).exists():
        model = str(directory)
    return job_file.get_spec(), model


def load_job_file(path: Path) -> tuple[JobSpec, str | None]:
    """Return the result of read_job_file, and apply the rules for new jobs."""
    spec, model = read_job_file(path)
    try:
        validate_new_spec(spec)
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from None
    return spec, model


def list_inherited_keys(path: Path) -> tuple[InheritedKey, ...]:
    """Return the keys that the job file `path` leaves to its candidate."""
    document = read_toml_file(path)
    return tuple(key for key in get_args(InheritedKey) if "candidate" in document and key not in document)


def require_model(path: Path, model: str | None) -> str:
    if not model:
        raise InvalidInputError(f"{path}: the key `model` is required, except with `job submit --from`")
    return model


def has_custom_trainer(path: Path) -> bool:
    return read_toml_file(path).get("trainer") == "custom"


def import_job_model(path: Path, write_blob: WriteBlob, inspect_model: InspectModel | None) -> ImportedModel:
    """Import the model of the job file `path`. `inspect_model` checks it, unless the trainer is custom."""
    is_custom = has_custom_trainer(path)
    model = require_model(path, read_job_file(path)[1])
    return import_checkpoint(model, write_blob, None if is_custom else inspect_model)


def choose_default_policy(spec: JobSpec) -> PolicyReply:
    """Return the policy that a job is assumed to meet: the default, or for a small cohort the demo's."""
    policy = PrivacyPolicy() if spec.clients_per_round >= DEFAULT_MIN_SUM_SIZE else DEMO_POLICY
    if not spec.periods:
        return PolicyReply(policy, ())
    length = next(filter(None, (parse_period(name).length for name in spec.periods)), "month")
    epsilon = max(float(spec.privacy_epsilon or 0), DEFAULT_EPSILON)
    policy = replace(policy, budget_period=length, max_total_epsilon=epsilon)
    return PolicyReply(
        policy, (), costs=FleetCosts(max_cumulative_cost=compute_max_cost(policy.total_epsilon))
    )


def validate_job_file(
    path: Path, inspect_model: InspectModel | None = None, policy: PolicyReply | None = None
) -> JobDescriptor:
    """Check the file and read its whole model. Return the job as it would run under `policy`."""
    spec, _ = load_job_file(path)
    if spec.kind == "evaluation":
        raise InvalidInputError(
            f"{path}: only the cluster can check an evaluation; use `fedlap job validate`"
        )
    imported_model = import_job_model(path, compute_chunks_digest, inspect_model)
    job = create_descriptor(UNSUBMITTED_JOB_ID, spec, imported_model.layout)
    return plan_job(job, policy or choose_default_policy(spec))


def parse_version_reference(reference: str) -> tuple[str, int | None]:
    """Split JOB@VERSION. The version is None, which means the latest, if `reference` has none."""
    job_id, separator, version = reference.partition("@")
    if not job_id or (separator and not version.isdecimal()):
        raise InvalidInputError(f"expected JOB or JOB@VERSION with a version number, got {reference!r}")
    return job_id, int(version) if separator else None
