"""Options and plumbing that several commands share."""

import importlib.util
import os
from collections.abc import Awaitable, Callable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal, TypeVar

import typer

from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import FedlapError

if TYPE_CHECKING:
    from fedlap.model.importer import Inspection
    from fedlap.model.tensor_file import StoredTensor
    from fedlap.operations.operator_client import OperatorClient

ResultT = TypeVar("ResultT")

DEFAULT_CLUSTER_DIRECTORY = Path("cluster")
DEFAULT_PROFILE_PATH = DEFAULT_CLUSTER_DIRECTORY / "operator.toml"
REDEPLOY_INSTRUCTION = (
    "Copy each node's directory to its host. Restart running nodes one at a time, and after each wait "
    "until `fedlap cluster status` shows it again, with no new problem."
)

ClusterOption = Annotated[
    Path, typer.Option("--cluster", envvar="FEDLAP_CLUSTER", help="The directory from `cluster init`.")
]
ProfileOption = Annotated[
    Path, typer.Option("--profile", envvar="FEDLAP_PROFILE", help="An operator's access profile.")
]
MinSumSizeOption = Annotated[
    int | None,
    typer.Option(help="Fewest clients in any sum that is unmasked. Default: 100, and 2 on loopback."),
]
MinNoiseOption = Annotated[float | None, typer.Option(help="Lowest noise multiplier of a job. Default: 0.")]
MaxEpsilonOption = Annotated[
    float | None,
    typer.Option(help="Largest epsilon of a job; inf permits no noise. Default: 8, and inf on loopback."),
]
MaxTotalEpsilonOption = Annotated[
    float | None,
    typer.Option(
        help="Largest epsilon of a client over all jobs. Default: a stated --max-epsilon, else inf."
    ),
]
BudgetPeriodOption = Annotated[
    Literal["day", "week", "month", "quarter", "year", "none"] | None,
    typer.Option(
        help="Give the chats of each such period their own budget, by their created_at. Default: none."
    ),
]
RotationStepArgument = Annotated[
    Literal["add", "activate", "retire"], typer.Argument(help="Run them in this order.")
]
MinSerialOption = Annotated[
    int,
    typer.Option(
        min=0, max=10**30, help="Also supersede the ids up to this serial, which a wrong clock has issued."
    ),
]
RevokedDevicesOption = Annotated[
    Path | None, typer.Option("--devices", help="In place of ENTRY: a file with one client id per line.")
]
PromptsOption = Annotated[
    Path | None,
    typer.Option(
        help="A text file with one prompt per line, on which drift is measured. Default: 24 general prompts.",
        exists=True,
        dir_okay=False,
    ),
]
JobId = Annotated[str, typer.Argument(help="A job id, as `job list` shows it.")]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]


def run_operator_call(
    profile_path: Path,
    call: Callable[["OperatorClient"], Awaitable[ResultT]],
    missing_profile_hint: str = "set --profile or FEDLAP_PROFILE, or run `fedlap cluster init`",
) -> ResultT:
    """Run `call` with a client for the cluster of `profile_path`, and return its result."""
    import asyncio

    from fedlap.operations.operator_client import open_operator_client

    if not profile_path.exists():
        raise FedlapError(f"the access profile {profile_path} does not exist: {missing_profile_hint}")

    async def run_call() -> ResultT:
        async with open_operator_client(profile_path) as client:
            return await call(client)

    return asyncio.run(run_call())


def list_revocation_entries(entry: str | None, devices: Path | None) -> tuple[list[str], str]:
    """Return the entries of a `revoke` command, and their description."""
    from fedlap.operations.enrolment.client_lists import read_client_ids

    if entry is not None and devices is None:
        return [entry], entry
    if entry is not None or devices is None:
        raise typer.BadParameter("give either an ENTRY or --devices FILE")
    entries = [f"subject:{client_id}" for client_id in read_client_ids(devices)]
    return entries, f"{len(entries)} subjects" if len(entries) > 1 else entries[0]


def resolve_dangling_link(path: Path) -> Path:
    """`mkdir` does not create the target of a symbolic link."""
    is_dangling = any(item.is_symlink() and not item.exists() for item in (path, *path.parents))
    return Path(os.path.realpath(path)) if is_dangling else path


def report_replaced_operator(profile_path: Path, subject: str) -> None:
    typer.echo(
        f"That history may revoke the token in {profile_path}, which now has one for subject {subject}. "
        "Replace any copy of that file."
    )


def record_leader_revocations(directory: Path) -> None:
    """Record the revocations that only the key holders of `directory` have, or warn."""
    import asyncio

    from fedlap.operations.cluster.provisioning import OPERATOR_PROFILE_NAME
    from fedlap.operations.enrolment.enrolment_report import record_missing_revocations
    from fedlap.protocol.errors import FedlapError

    try:
        asyncio.run(record_missing_revocations(directory, directory / OPERATOR_PROFILE_NAME))
    except (FedlapError, OSError) as error:
        typer.echo(
            f"{directory} may lack revocations that the key holders have: {str(error) or 'timeout'}. "
            "`fedlap key-holder status` records them.",
            err=True,
        )


def send_enrolled_count(directory: Path) -> None:
    """Tell the key holders of `directory`, if it exists, how many clients they have enrolled."""
    from fedlap.operations.cluster import provisioning
    from fedlap.operations.enrolment.enrolment_report import UNSENT_COUNT_WARNING

    if not provisioning.send_enrolled_count(directory):
        typer.echo(UNSENT_COUNT_WARNING, err=True)


def print_result(result: ResultT, format_result: Callable[[ResultT], str], as_json: bool) -> None:
    typer.echo(encode_message(result) if as_json else format_result(result))


def require_extra(extra: str, module_name: str) -> None:
    if importlib.util.find_spec(module_name) is None:
        raise FedlapError(f"this command needs {module_name}: install fedlap with the extra [{extra}]")


def inspect_model(assets: Mapping[str, bytes], tensors: "Sequence[StoredTensor]") -> "Inspection":
    """Check a Transformers checkpoint with the shipped trainer. Only such a checkpoint needs the extra."""
    require_extra("train", "transformers")
    from fedlap.training import inspection

    return inspection.inspect_model(assets, tensors)


def compile_origin_template(directory: Path) -> bytes:
    require_extra("train", "transformers")
    from fedlap.training import continued_template

    return continued_template.compile_origin_template(directory)
