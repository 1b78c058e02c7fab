"""`fedlap cdn`: serve downloads through a CDN, with signed URLs."""

from pathlib import Path
from typing import Annotated

import typer

from fedlap.cli.options import DEFAULT_PROFILE_PATH, ProfileOption, run_operator_call
from fedlap.protocol.cdn import DEFAULT_LIFETIME_SECONDS, MAX_LIFETIME_SECONDS, CdnCommand

app = typer.Typer(help="Serve downloads through a CDN, with signed URLs.", no_args_is_help=True)


def _run_command(profile: Path, command: CdnCommand, message: str) -> None:
    if settings := run_operator_call(profile, lambda client: client.change_cdn(command)):
        typer.echo(settings.key)
    typer.echo(message, err=True)


@app.command("enable")
def enable_cdn(
    url: Annotated[str, typer.Argument(help="The CDN's https://HOST[:PORT].")],
    lifetime_seconds: Annotated[
        int,
        typer.Option(min=1, max=MAX_LIFETIME_SECONDS, help="How long a revoked client can still download."),
    ] = DEFAULT_LIFETIME_SECONDS,
    profile: ProfileOption = DEFAULT_PROFILE_PATH,
) -> None:
    """Send clients to a CDN, and print the key that it must verify. An existing key stays."""
    import yarl

    from fedlap.operations.cluster.host_names import normalise_url

    url = normalise_url(url)
    if (path := yarl.URL(url).path) != "/":
        raise typer.BadParameter(f"URL must not have the path {path}, because signatures cover a fixed one")
    message = f"Clients download from {url}. It must verify their signatures with this key."
    _run_command(profile, CdnCommand("enable", url, lifetime_seconds), message)


@app.command("rotate")
def rotate_key(profile: ProfileOption = DEFAULT_PROFILE_PATH) -> None:
    """Sign with a new key, and print it."""
    message = "Until the CDN has this key, it accepts the old one, and clients use the aggregators."
    _run_command(profile, CdnCommand("rotate"), message)


@app.command("disable")
def disable_cdn(profile: ProfileOption = DEFAULT_PROFILE_PATH) -> None:
    """Send clients back to the aggregators, and delete the key."""
    _run_command(profile, CdnCommand("disable"), "Clients no longer use the CDN. Purge its cache.")
