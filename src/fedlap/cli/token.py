"""`fedlap token`: issue and revoke tokens, and trust other issuers."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from fedlap.cli.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    DEFAULT_PROFILE_PATH,
    REDEPLOY_INSTRUCTION,
    ClusterOption,
    ProfileOption,
    RevokedDevicesOption,
    list_revocation_entries,
    run_operator_call,
    send_enrolled_count,
)
from fedlap.protocol.wording import format_count

app = typer.Typer(help="Issue and revoke tokens.", no_args_is_help=True)

IssuerName = Annotated[str, typer.Argument(help="Your name for the issuer's key.")]


@app.command("issue")
def issue_token(
    subject: Annotated[str | None, typer.Argument(help="The holder's name. For a client, its id.")] = None,
    role: Literal["device", "viewer", "submitter", "operator"] = "device",
    days: Annotated[float, typer.Option(min=0, max=3650, help="Lifetime.")] = 365,
    devices: Annotated[
        Path | None, typer.Option(help="In place of SUBJECT: a file with one client id per line.")
    ] = None,
    output: Annotated[
        Path | None,
        typer.Option(
            help="Write an access profile to this file; with --devices, one each to this directory."
        ),
    ] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Print a new token, or write it to an access profile. The token's id goes to standard error.

    With --devices, print each client id and its token's id as CSV.
    """
    from fedlap.operations.cluster.provisioning import KEY_HOLDER_DIRECTORY_NAME, create_access_profile
    from fedlap.operations.enrolment.client_lists import read_client_ids
    from fedlap.operations.enrolment.device_profiles import write_device_profiles
    from fedlap.security.tokens import read_unverified_claims
    from fedlap.storage.toml_files import validate_output_path
    from fedlap.transport.config import AccessProfile, write_access_profile

    if devices is not None:
        if subject is not None or role != "device" or output is None:
            raise typer.BadParameter("--devices needs --output DIRECTORY, and takes no SUBJECT or --role")
        token_ids = write_device_profiles(cluster, read_client_ids(devices), output, days * 86_400)
        typer.echo("\n".join(map(",".join, [("client_id", "token_id"), *token_ids.items()])))
        typer.echo(f"Wrote {format_count(len(token_ids), 'profile')} to {output}.", err=True)
        return
    if subject is None:
        raise typer.BadParameter("give a SUBJECT or --devices FILE")
    if output is not None:
        validate_output_path(output, AccessProfile)
    profile = create_access_profile(cluster, role, subject, days * 86_400)
    if output is None:
        typer.echo(profile.token)
    else:
        write_access_profile(output, profile)
    typer.echo(f"Issued token:{read_unverified_claims(profile.token).jti} to {role} {subject}.", err=True)
    if role == "device":
        send_enrolled_count(cluster / KEY_HOLDER_DIRECTORY_NAME)


@app.command("revoke")
def revoke_token(
    entry: Annotated[
        str | None,
        typer.Argument(
            help="token:ID, subject:NAME or device:CLIENT_ID for all its tokens, or before:ID from `replace`."
        ),
    ] = None,
    devices: RevokedDevicesOption = None,
    profile: ProfileOption = DEFAULT_PROFILE_PATH,
) -> None:
    """Refuse a token or a subject on all nodes, permanently."""
    from fedlap.security.machines import reject_ineffective_entry
    from fedlap.security.tokens import has_own_id_format

    entries, description = list_revocation_entries(entry, devices)
    run_operator_call(profile, lambda client: client.add_revocation(*entries))
    if entry is not None:
        reject_ineffective_entry(entry)
    kind, _, token_id = entries[0].partition(":")
    if kind != "token" or has_own_id_format(token_id):
        typer.echo(f"Revoked {description}.")
    else:
        typer.echo(
            f"The nodes now refuse the id {token_id}, but fedlap issues no id of that form. Unless a trusted "
            "issuer created it, this revokes nothing: give the whole id, or revoke subject:NAME."
        )


@app.command("trust")
def trust_issuer(
    name: IssuerName,
    public_key: Annotated[Path, typer.Argument(help="PEM file of an Ed25519, P-256 or RSA public key.")],
    audience: Annotated[str, typer.Option(help="Required `aud` claim.")] = "fedlap",
    issuer: Annotated[str | None, typer.Option(help="Required `iss` claim. Default: any.")] = None,
    allow_operators: Annotated[
        bool,
        typer.Option(
            "--allow-operators", help="Also accept its tokens with role viewer, submitter or operator."
        ),
    ] = False,
    cluster: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Accept client tokens that your own issuer signs."""
    from fedlap.operations.cluster import changes

    changes.trust_issuer(cluster, name, public_key, audience, issuer=issuer, allow_operators=allow_operators)
    typer.echo(REDEPLOY_INSTRUCTION)


@app.command("distrust")
def distrust_issuer(name: IssuerName, cluster: ClusterOption = DEFAULT_CLUSTER_DIRECTORY) -> None:
    """Stop accepting the tokens of an issuer."""
    from fedlap.operations.cluster import changes

    changes.distrust_issuer(cluster, name)
    typer.echo(REDEPLOY_INSTRUCTION)
