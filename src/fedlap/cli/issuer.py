"""`fedlap issuer`: set up and control the server at which devices enrol themselves."""

import asyncio
from pathlib import Path
from typing import Annotated, Any

import typer

from fedlap.cli.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    JsonOption,
    record_leader_revocations,
    send_enrolled_count,
)
from fedlap.protocol.wording import format_count

app = typer.Typer(help="Let attested devices enrol themselves.", no_args_is_help=True)

_REDEPLOY_INSTRUCTION = "Copy the issuer's directory, without `data`, to its host and restart it."
_OTHER_PARTIES = {
    "token": ("the cluster's operator", "token"),
    "credential": ("the key holders", "key-holder"),
}

DirectoryOption = Annotated[
    Path,
    typer.Option(
        "--directory",
        "--cluster",
        envvar="FEDLAP_CLUSTER",
        help="The cluster's directory, or that of separate key holders.",
    ),
]
MaxDevicesOption = Annotated[
    int | None, typer.Option(min=-1, help="Limit on the devices ever enrolled. Default and -1: none.")
]
MaxRateOption = Annotated[
    int | None, typer.Option(min=-1, help="Limit on new devices per hour. Default and -1: none.")
]
HoursOption = Annotated[
    float | None, typer.Option(min=0.002, max=720, help="Lifetime of tokens and credentials. Default: 48.")
]
UrlOption = Annotated[
    str | None, typer.Option(help="https://HOST[:PORT] for devices, if a TCP proxy forwards to the issuer.")
]
AttesterName = Annotated[str, typer.Argument(help="Your name for the roots or the service.")]


def _collect_settings(
    max_devices: int | None, max_rate: int | None, hours: float | None, url: str | None
) -> dict[str, Any]:
    settings = {
        "max_devices": max_devices,
        "max_devices_per_hour": max_rate,
        "lifetime_seconds": hours and hours * 3600,
        "url": url,
    }
    return {key: None if value == -1 else value for key, value in settings.items() if value is not None}


@app.command("init")
def create_issuer(
    address: Annotated[str, typer.Argument(help="The issuer's HOST[:PORT].")] = "127.0.0.1",
    max_devices: MaxDevicesOption = None,
    max_devices_per_hour: MaxRateOption = None,
    hours: HoursOption = None,
    url: UrlOption = None,
    directory: DirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Create an issuer. That of key holders issues credentials, and that of a cluster issues tokens."""
    from fedlap.operations.enrolment import issuers

    path = issuers.create_issuer(
        directory, address, **_collect_settings(max_devices, max_devices_per_hour, hours, url)
    )
    typer.echo(f"issuer  {issuers.load_issuer_settings(directory).url}  {path}")
    typer.echo("Run `fedlap issuer trust` and `issuer bootstrap`. Start it with `fedlap node DIRECTORY`.")


@app.command("set")
def configure_issuer(
    max_devices: MaxDevicesOption = None,
    max_devices_per_hour: MaxRateOption = None,
    hours: HoursOption = None,
    url: UrlOption = None,
    directory: DirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Change the given settings, and renew the issuer's certificate and its list of profiles."""
    from fedlap.operations.enrolment import issuers

    if registry_directory := issuers.find_profile_registry(directory):
        record_leader_revocations(registry_directory)
    issuers.configure_issuer(directory, **_collect_settings(max_devices, max_devices_per_hour, hours, url))
    if registry_directory:
        send_enrolled_count(registry_directory)
    typer.echo(_REDEPLOY_INSTRUCTION + " Devices need a new bootstrap file." * bool(url))


@app.command("trust")
def trust_attester(
    name: AttesterName,
    pem_file: Annotated[
        Path, typer.Argument(help="Root certificates, or an attestation service's public keys.")
    ],
    id_field: Annotated[
        str | None,
        typer.Option(
            help="What names a device: commonName (default) or serialNumber; a token's claim (sub)."
        ),
    ] = None,
    audience: Annotated[str | None, typer.Option(help="A token's `aud`. Default: fedlap-enrolment.")] = None,
    claim: Annotated[
        list[str] | None, typer.Option(metavar="NAME=VALUE", help="A claim that a token needs. Repeatable.")
    ] = None,
    android_package: Annotated[
        list[str] | None, typer.Option(help="Verify Android key attestation for this app. Repeatable.")
    ] = None,
    android_signer: Annotated[
        list[str] | None, typer.Option(metavar="SHA256", help="The app's signing certificate. Repeatable.")
    ] = None,
    android_status_url: Annotated[
        str | None, typer.Option(help="The list of revoked attestation certificates. Default: Google's.")
    ] = None,
    directory: DirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Enrol the devices that these roots have certified, or that this service attests.

    An existing NAME keeps the options and claims that you omit. `distrust` removes them.
    """
    from fedlap.operations.enrolment import issuers

    claims = dict(item.split("=", 1) for item in claim or () if "=" in item)
    if len(claims) < len(claim or ()):
        raise typer.BadParameter("each --claim needs NAME=VALUE, and a name of its own")
    description = issuers.trust_attester(
        directory,
        name,
        pem_file,
        id_field,
        audience,
        claims,
        android_packages=android_package or (),
        android_signers=android_signer or (),
        android_status_url=android_status_url,
    )
    typer.echo(f"Trusted {description}.")
    id_field = issuers.load_issuer_settings(directory).trusted[name].id_field
    typer.echo(f"A device's {id_field} is its id, to which its revocation and its privacy costs belong.")
    typer.echo(_REDEPLOY_INSTRUCTION)


@app.command("distrust")
def distrust_attester(name: AttesterName, directory: DirectoryOption = DEFAULT_CLUSTER_DIRECTORY) -> None:
    """Stop enrolling and renewing the devices of these roots or this service."""
    from fedlap.operations.enrolment import issuers

    issuers.distrust_attester(directory, name)
    typer.echo(_REDEPLOY_INSTRUCTION)


@app.command("bootstrap")
def write_bootstrap_file(
    output: Annotated[Path, typer.Argument(help="The file to write or complete. It holds no secret.")],
    directory: DirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Write your part of the file with which every device runs `fedlap client --bootstrap`."""
    from fedlap.operations.enrolment import issuers

    missing_part = issuers.write_bootstrap_file(directory, output).describe_missing_part()
    typer.echo(f"Wrote {output}." + (f" It {missing_part}." if missing_part else ""))


@app.command("status")
def show_status(directory: DirectoryOption = DEFAULT_CLUSTER_DIRECTORY, as_json: JsonOption = False) -> None:
    """Show the issuer's counts and its problems, which give exit status 1."""
    from fedlap.operations.enrolment import issuers
    from fedlap.protocol.encoding import encode_message

    status = asyncio.run(issuers.get_issuer_status(directory))
    caps = [
        "none" if cap is None else f"{cap:,}" for cap in (status.max_devices, status.max_devices_per_hour)
    ]
    lines = [
        f"Devices: {status.device_count:,} enrolled, {status.active_count:,} active, "
        f"{status.revoked_count:,} revoked.",
        f"Cap on devices: {caps[0]}. Cap per hour: {caps[1]}. "
        f"Lifetime: {status.lifetime_seconds / 3600:g} h.",
    ]
    if status.lost_count:
        lines.append(
            f"The disk has lost {format_count(status.lost_count, 'device')}, which the caps include."
        )
    lines += [f"Problem: {problem}" for problem in status.problems] or ["No problems."]
    typer.echo(encode_message(status) if as_json else "\n".join(lines))
    raise typer.Exit(1 if status.problems else 0)


@app.command("revoke")
def revoke_devices(
    client_id: Annotated[
        str | None, typer.Argument(help="The device's client id, or the name in its attestation.")
    ] = None,
    devices: Annotated[Path | None, typer.Option(help="A file with one id or name per line.")] = None,
    directory: DirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Refuse devices at once and permanently, with all their tokens and credentials."""
    from fedlap.issuer.attestation import derive_client_id
    from fedlap.operations.enrolment import issuers
    from fedlap.operations.enrolment.client_lists import read_device_names

    if (client_id is None) == (devices is None):
        raise typer.BadParameter("give either a CLIENT_ID or --devices FILE")
    names = read_device_names(devices) if devices else [str(client_id)]
    status = asyncio.run(issuers.revoke_devices(directory, names))
    lines = [
        f"{name} has the client id {item}." for name in names if (item := derive_client_id(name)) != name
    ]
    typer.echo("\n".join([*lines, f"Revoked {format_count(len(names), 'device')}."]))
    if status.unknown_count:
        typer.echo(
            f"{status.unknown_count:,} of them never enrolled at this issuer, as far as its disk shows. "
            "Check the spelling: it must be exactly that of the attestation.",
            err=True,
        )
    if scope := issuers.find_other_party(directory):
        party, group = _OTHER_PARTIES[scope]
        client_ids = list(map(derive_client_id, names))
        arguments, entry, ending = client_ids[0], f"device:{client_ids[0]}", "."
        if devices:
            arguments = entry = "--devices FILE"
        if devices and client_ids != names:
            entry, ending = "--devices ID_FILE", "\n".join([", with these lines in ID_FILE:", *client_ids])
        typer.echo(
            f"The other party's nodes still admit them: {party} must run `fedlap issuer revoke {arguments}` "
            f"too, or without an issuer `fedlap {group} revoke {entry}`{ending}"
        )
