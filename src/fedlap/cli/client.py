"""`fedlap client`: run one client, or seed its model from a local checkpoint."""

import asyncio
import functools
import importlib.util
import math
import time
from pathlib import Path
from typing import Annotated, Literal

import typer

from fedlap.cli.options import inspect_model, require_extra
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.wording import format_count

app = typer.Typer(rich_markup_mode=None)

DEFAULT_DIRECTORY = Path("fedlap-client")
_BACKEND_MODULES = {
    "engine": ["fedlap_engine"],
    "pytorch": ["transformers"],
    "auto": ["fedlap_engine", "transformers"],
}
DirectoryOption = Annotated[Path, typer.Option(help="Holds the client's model. It survives restarts.")]


@app.callback(invoke_without_command=True)
def run_client(
    context: typer.Context,
    profile: Annotated[Path | None, typer.Option(help="The client's access profile.")] = None,
    enrolment: Annotated[
        Path | None, typer.Option(help="The client's file from key holders in another organisation.")
    ] = None,
    bootstrap: Annotated[
        Path | None, typer.Option(help="In place of a profile: the fleet's public file, to enrol with.")
    ] = None,
    device_certificate: Annotated[
        Path | None, typer.Option(help="With --bootstrap: the device's certificate chain, as PEM.")
    ] = None,
    device_key: Annotated[
        Path | None, typer.Option(help="Its private key, as PEM. Default: in the certificate's file.")
    ] = None,
    attestation_command: Annotated[
        str | None, typer.Option(help="Or a command that prints an attestation token for the nonce after it.")
    ] = None,
    data: Annotated[Path | None, typer.Option(help="Chats as JSON Lines. They are never sent.")] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    data_client_id: Annotated[str | None, typer.Option(help="Use only lines with this client_id.")] = None,
    stop_after_job: Annotated[bool, typer.Option(help="Exit when the job has finished.")] = False,
    attribute: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME=VALUE", help="Tell the operator a fact about this device. Repeatable."),
    ] = None,
    task_seconds: Annotated[
        int | None, typer.Option(min=1, help="Exit after this time, and take only rounds that end before.")
    ] = None,
    backend: Annotated[
        Literal["auto", "engine", "pytorch"],
        typer.Option(help="auto takes the engine if it can run the model."),
    ] = "auto",
    threads: Annotated[
        int | None, typer.Option(min=1, max=256, help="Threads that compute a training step.")
    ] = None,
    memory_gb: Annotated[
        float, typer.Option(min=0.5, max=1000, help="The client's memory with the engine.")
    ] = 1.0,
) -> None:
    """Train on local chats whenever the service invites it."""
    if context.invoked_subcommand is not None:
        context.default_map = {context.invoked_subcommand: {"directory": directory}}
        return
    if (profile is None) == (bootstrap is None) or data is None:
        raise typer.BadParameter("--profile and --data are required, or --bootstrap in place of --profile")
    if sum(map(bool, (device_certificate, attestation_command))) != bool(bootstrap) or (
        bootstrap and enrolment
    ):
        raise typer.BadParameter(
            "--bootstrap goes with either --device-certificate or --attestation-command, and no --enrolment"
        )
    end_time = time.monotonic() + (task_seconds or math.inf)
    attributes = _parse_attributes(attribute or [])
    from fedlap.client.access import create_profile_reader
    from fedlap.client.attestation import Attestation, create_command_attestation, load_device_key
    from fedlap.client.bootstrap import Bootstrap, load_bootstrap
    from fedlap.client.runner import serve_client
    from fedlap.runtime.logs import configure_logging
    from fedlap.runtime.node import run_until_signalled
    from fedlap.runtime.tasks import run_until_first_exit
    from fedlap.transport.config import AccessProfile, load_access_profile

    access: AccessProfile | Bootstrap
    if profile is not None:
        access = load_access_profile(profile, enrolment)
        refresh_token = create_profile_reader(profile, access, enrolment)
    elif bootstrap is not None:
        attestation: Attestation
        if device_certificate:
            attestation = functools.partial(
                load_device_key, device_certificate, device_key or device_certificate
            )
            attestation()  # Refuse invalid files before the slow import of PyTorch.
        else:
            attestation = create_command_attestation(str(attestation_command))
        access, refresh_token = load_bootstrap(bootstrap, attestation), None
    if not any(map(importlib.util.find_spec, _BACKEND_MODULES[backend])):
        raise FedlapError(
            f"--backend {backend} is not installed: the engine comes from `pip install ./engine`, "
            "and PyTorch with the extra [train]"
        )
    require_extra("device", "tokenizers")
    from fedlap.training.backend_choice import BackendOptions
    from fedlap.training.trainer import ChatTrainer

    configure_logging()  # Indexing the chats can log warnings.
    backend_options = BackendOptions(backend, threads, int(memory_gb * 1e9))
    trainer = ChatTrainer(data, data_client_id, directory / "training.json", backend_options)
    client = serve_client(
        access,
        directory,
        trainer,
        stop_after_job=stop_after_job,
        attributes=attributes,
        refresh_token=refresh_token,
        get_task_end_time=lambda: end_time,
    )
    run_until_signalled(run_until_first_exit(client, asyncio.sleep(end_time - time.monotonic())))


def _parse_attributes(arguments: list[str]) -> dict[str, str]:
    from fedlap.protocol.attributes import create_attributes

    attributes: dict[str, str] = {}
    for argument in arguments:
        name, separator, value = map(str.strip, argument.partition("="))
        if not separator:
            raise typer.BadParameter(f"--attribute needs NAME=VALUE; got {argument!r}")
        if attributes.setdefault(name, value) != value:
            raise typer.BadParameter(f"--attribute gives {name!r} two values")
    create_attributes(attributes, release="")  # Refuse invalid ones before the slow import of PyTorch.
    return attributes


@app.command("seed")
def seed_client(
    checkpoint: Annotated[
        str, typer.Argument(help="The job's model: a hub name, a directory or a GGUF file.")
    ],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    custom_trainer: Annotated[bool, typer.Option(help='For a job with trainer = "custom".')] = False,
) -> None:
    """Use a local copy of the model instead of a download. A GGUF file is read in place."""
    from fedlap.client.store.seed import seed_base_file, seed_store

    if Path(checkpoint).is_file():
        seed_base_file(directory, Path(checkpoint))
        typer.echo(f"the client in {directory} will read {Path(checkpoint).absolute()} in place")
        return
    model = seed_store(directory, checkpoint, None if custom_trainer else inspect_model)
    typer.echo(
        f"stored {format_count(len(model.block_digests), 'block')} "
        f"and {format_count(len(model.layout.assets), 'asset')} in {directory}"
    )
