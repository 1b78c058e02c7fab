"""`fedlap key-holder`: the commands of whoever runs the key holders."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from fedlap.cli import cluster
from fedlap.cli.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    BudgetPeriodOption,
    JsonOption,
    MaxEpsilonOption,
    MaxTotalEpsilonOption,
    MinNoiseOption,
    MinSerialOption,
    MinSumSizeOption,
    RevokedDevicesOption,
    RotationStepArgument,
    list_revocation_entries,
    record_leader_revocations,
    report_replaced_operator,
    run_operator_call,
    send_enrolled_count,
)
from fedlap.protocol.wording import format_count

app = typer.Typer(help="Run the key holders of secure aggregation, and enrol clients.", no_args_is_help=True)

_DEFAULT_DIRECTORY = DEFAULT_CLUSTER_DIRECTORY / "key-holders"
_DIRECTORY_HINT = "set --directory or FEDLAP_KEY_HOLDERS to the key holders' directory"
_REDEPLOY_INSTRUCTION = "Copy each key holder's directory to its host and restart them one at a time."


def _reject_cluster_directory(directory: Path) -> Path:
    """Its operator profile is that of the coordinators, which accept some of the same requests."""
    from fedlap.operations.cluster.provisioning import has_topology
    from fedlap.operations.custody.key_holders import load_policy

    if has_topology(directory):
        load_policy(directory)
    return directory


DirectoryOption = Annotated[
    Path,
    typer.Option(
        "--directory",
        envvar="FEDLAP_KEY_HOLDERS",
        help="The key holders' directory.",
        callback=_reject_cluster_directory,
    ),
]


def _synchronise_registry(directory: Path) -> None:
    """Record the leader's revocations in `directory`, and send it the resulting enrolled count."""
    record_leader_revocations(directory)
    send_enrolled_count(directory)


@app.command("init")
def initialise_key_holders(
    key_holders: Annotated[
        str, typer.Argument(help="1 or 3 local nodes, or their comma-separated HOST[:PORT] addresses.")
    ],
    min_sum_size: MinSumSizeOption = None,
    min_noise: MinNoiseOption = None,
    max_epsilon: MaxEpsilonOption = None,
    max_total_epsilon: MaxTotalEpsilonOption = None,
    budget_period: BudgetPeriodOption = None,
    directory: DirectoryOption = _DEFAULT_DIRECTORY,
) -> None:
    """Create key holders apart from any cluster, as another team or organisation does."""
    from fedlap.operations.custody.key_holders import PolicyOptions, create_separate_key_holders

    options = PolicyOptions(min_sum_size, min_noise, max_epsilon, max_total_epsilon, budget_period)
    create_separate_key_holders(directory, key_holders, options)
    cluster.print_nodes(directory)
    typer.echo("Start each with `fedlap node DIRECTORY`, and write a grant with `fedlap key-holder grant`.")


@app.command("grant")
def write_grant(
    output: Annotated[Path, typer.Argument(help="The file to write. It holds tokens: keep it secret.")],
    replaces_earlier: Annotated[
        bool, typer.Option("--replace", help="Use a new token id, so that earlier grants can be revoked.")
    ] = False,
    min_serial: MinSerialOption = 0,
    directory: DirectoryOption = _DEFAULT_DIRECTORY,
) -> None:
    """Write the file with which a cluster's operator runs `cluster add-key-holders --grant`."""
    from fedlap.operations.custody import key_holders

    entry = key_holders.write_grant(
        directory, output, replaces_earlier=replaces_earlier, min_serial=min_serial
    )
    typer.echo(
        f"Wrote {output}. The cluster's operator passes it to `fedlap cluster add-key-holders --grant`."
    )
    if replaces_earlier:
        typer.echo(
            f"Revoke the earlier grants: `fedlap key-holder revoke {entry}`. "
            "Masked jobs wait from then until the cluster's nodes have the new one."
        )


@app.command("enrol")
def enrol_devices(
    profiles: Annotated[
        list[Path] | None,
        typer.Argument(help="If you also run the cluster: client profiles, or directories of them, to edit."),
    ] = None,
    devices: Annotated[Path | None, typer.Option(help="A file with one client id per line.")] = None,
    output: Annotated[
        Path | None, typer.Option(help="With --devices: the directory for one enrolment file each.")
    ] = None,
    days: Annotated[float, typer.Option(min=0, max=3650, help="With --devices: the lifetime.")] = 365,
    directory: DirectoryOption = _DEFAULT_DIRECTORY,
) -> None:
    """Give clients the policy, the public key and a credential."""
    from fedlap.operations.custody.key_holders import enrol_profiles, write_enrolments
    from fedlap.operations.enrolment.client_lists import read_client_ids

    if devices and output and not profiles:
        write_enrolments(directory, client_ids := read_client_ids(devices), output, days * 86_400)
        clients = format_count(len(client_ids), "client")
        typer.echo(f"Enrolled {clients}. Their files must not pass through the operator.")
    elif profiles and not (devices or output):
        paths = [
            item for path in profiles for item in (sorted(path.glob("*.toml")) if path.is_dir() else [path])
        ]
        typer.echo(f"Enrolled {format_count(enrol_profiles(directory, paths), 'profile')}.")
    else:
        raise typer.BadParameter("give either --devices and --output, or PROFILES")
    send_enrolled_count(directory)


@app.command("set-policy")
def set_policy(
    min_sum_size: MinSumSizeOption = None,
    min_noise: MinNoiseOption = None,
    max_epsilon: MaxEpsilonOption = None,
    max_total_epsilon: MaxTotalEpsilonOption = None,
    budget_period: BudgetPeriodOption = None,
    directory: DirectoryOption = _DEFAULT_DIRECTORY,
) -> None:
    """Change the given parts of the policy. A client follows it once it is enrolled again."""
    from fedlap.operations.cluster.changes import list_issuer_steps
    from fedlap.operations.custody.key_holders import PolicyOptions, change_policy, describe_policy

    options = PolicyOptions(min_sum_size, min_noise, max_epsilon, max_total_epsilon, budget_period)
    typer.echo(describe_policy(change_policy(directory, options)))
    typer.echo(" ".join([_REDEPLOY_INSTRUCTION, *list_issuer_steps(directory)]))
    typer.echo("Every job that it forbids is then refused, or paused if it runs.")
    typer.echo("Clients keep the previous policy until `fedlap key-holder enrol` enrols them again.")
    typer.echo(
        "A device with a bootstrap file adopts only stricter terms. For any other it needs a new file."
    )


@app.command("status")
def show_status(directory: DirectoryOption = _DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """Show the key holders and their problems, which give exit status 1. Sends them the enrolled count."""
    from fedlap.operations.cluster.diagnosis import diagnose_cluster, format_report
    from fedlap.operations.cluster.provisioning import OPERATOR_PROFILE_NAME
    from fedlap.protocol.encoding import encode_message

    statuses = run_operator_call(
        directory / OPERATOR_PROFILE_NAME, lambda client: client.get_node_statuses(), _DIRECTORY_HINT
    )
    report = diagnose_cluster(statuses, "key-holder")
    if report.leader_id:
        _synchronise_registry(directory)
    else:
        send_enrolled_count(directory)
    typer.echo(encode_message(report) if as_json else format_report(report))
    raise typer.Exit(1 if report.problems else 0)


@app.command("revoke")
def revoke_credential(
    entry: Annotated[
        str | None,
        typer.Argument(
            help="token:ID, subject:NAME or device:CLIENT_ID for all its tokens, or before:ID from `replace`."
        ),
    ] = None,
    devices: RevokedDevicesOption = None,
    directory: DirectoryOption = _DEFAULT_DIRECTORY,
) -> None:
    """Refuse a client's credential, or a token of the key holders, permanently."""
    from fedlap.operations.cluster.provisioning import OPERATOR_PROFILE_NAME
    from fedlap.operations.enrolment.enrolment_registry import is_credential_recorded
    from fedlap.operations.enrolment.revocation_entries import reject_foreign_machine
    from fedlap.security.machines import parse_machine_id, reject_ineffective_entry

    entries, description = list_revocation_entries(entry, devices)
    run_operator_call(
        directory / OPERATOR_PROFILE_NAME, lambda client: client.add_revocation(*entries), _DIRECTORY_HINT
    )
    _synchronise_registry(directory)
    if entry is not None:
        reject_ineffective_entry(entry)
        reject_foreign_machine(directory, entry)
    kind, _, token_id = entries[0].partition(":")
    if kind != "token" or parse_machine_id(token_id) or is_credential_recorded(directory, token_id):
        typer.echo(f"Revoked {description}.")
    else:
        # Credentials from before release 0.4.0, and tokens of the key holders' own users, are not recorded.
        typer.echo(
            f"The key holders now refuse the id {token_id}, but no recorded credential has it, so this may "
            "revoke no client. A client's credential has another id than its token: revoke subject:CLIENT_ID."
        )


@app.command("jobs")
def list_jobs(directory: DirectoryOption = _DEFAULT_DIRECTORY) -> None:
    """List the jobs whose keys the key holders have."""
    from fedlap.operations.cluster.provisioning import OPERATOR_PROFILE_NAME

    keys = run_operator_call(
        directory / OPERATOR_PROFILE_NAME, lambda client: client.list_job_keys(), _DIRECTORY_HINT
    )
    for key in keys:
        typer.echo(key.name)
    _synchronise_registry(directory)


@app.command("end-job")
def end_job(
    job_id: Annotated[str, typer.Argument(help="A job that `key-holder jobs` lists.")],
    directory: DirectoryOption = _DEFAULT_DIRECTORY,
) -> None:
    """Delete the key and the seeds of a job whose cluster is gone. The job can never continue."""
    from fedlap.operations.cluster.provisioning import OPERATOR_PROFILE_NAME

    run_operator_call(
        directory / OPERATOR_PROFILE_NAME,
        lambda client: client.delete_job_key(job_id),
        _DIRECTORY_HINT,
    )
    typer.echo(f"Deleted the key of {job_id}.")


@app.command("merge")
def merge_history(
    data_directory: Annotated[
        Path, typer.Argument(help="A key holder's data directory that is no longer in use.")
    ],
    is_same_history: Annotated[
        bool, typer.Option("--same-history", help="Count a job of release 0.3.0 once if its costs are known.")
    ] = False,
    other_history_name: Annotated[
        str | None,
        typer.Option(
            "--other-history", metavar="NAME", help="Count the jobs of release 0.3.0 again, once per NAME."
        ),
    ] = None,
    directory: DirectoryOption = _DEFAULT_DIRECTORY,
) -> None:
    """Add the costs and revocations of another history, such as that of a start without the volumes."""
    import asyncio

    from fedlap.operations.cluster.provisioning import OPERATOR_PROFILE_NAME
    from fedlap.operations.custody import key_holder_merge

    if is_same_history and other_history_name is not None:
        raise typer.BadParameter("give either --same-history or --other-history")
    profile_path = directory / OPERATOR_PROFILE_NAME
    if profile_path.exists() and (
        subject := asyncio.run(key_holder_merge.replace_revoked_operator(directory, data_directory))
    ):
        report_replaced_operator(profile_path, subject)
    job_count, revocation_count = run_operator_call(
        profile_path,
        lambda client: key_holder_merge.merge_history(
            client,
            data_directory,
            directory,
            is_same_history=is_same_history,
            other_history_name=other_history_name,
        ),
        _DIRECTORY_HINT,
    )
    _synchronise_registry(directory)
    jobs, revocations = format_count(job_count, "job"), format_count(revocation_count, "revocation")
    typer.echo(f"Merged the costs of {jobs}, and {revocations}.")
    typer.echo(
        "Also merge the other key holders' directories of that history, because this one may lack its latest "
        "changes. Then delete them all, since they may hold keys."
    )


@app.command("rotate")
def rotate_key(
    kind: Annotated[Literal["identity", "certificate", "token"], typer.Argument(help="Which signing key.")],
    step: RotationStepArgument,
    directory: DirectoryOption = _DEFAULT_DIRECTORY,
) -> None:
    """Replace a signing key without downtime. Envelope keys need no rotation: each job has its own."""
    from fedlap.operations.cluster import changes

    typer.echo(f"{_REDEPLOY_INSTRUCTION}\n{changes.rotate_key(directory, kind, step)}")


@app.command("replace")
def replace_node(
    node_id: cluster.NodeId,
    address: Annotated[str | None, typer.Option(help="New HOST[:PORT]. Default: unchanged.")] = None,
    min_serial: MinSerialOption = 0,
    directory: DirectoryOption = _DEFAULT_DIRECTORY,
) -> None:
    """Prepare the directory of a replacement for a lost key holder."""
    cluster.replace_node(node_id, address, min_serial, directory)


@app.command("renew")
def renew_credentials(directory: DirectoryOption = _DEFAULT_DIRECTORY) -> None:
    """Issue new certificates and tokens to all key holders, from the same keys."""
    from fedlap.operations.cluster.changes import describe_grant_step

    cluster.renew_credentials(directory)
    typer.echo(f"A grant's tokens expire too, so {describe_grant_step(directory)}.")
