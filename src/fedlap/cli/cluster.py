"""`fedlap cluster`: create, run, inspect and change a cluster."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from fedlap.cli.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    DEFAULT_PROFILE_PATH,
    REDEPLOY_INSTRUCTION,
    BudgetPeriodOption,
    ClusterOption,
    JsonOption,
    MaxEpsilonOption,
    MaxTotalEpsilonOption,
    MinNoiseOption,
    MinSerialOption,
    MinSumSizeOption,
    ProfileOption,
    RotationStepArgument,
    print_result,
    report_replaced_operator,
    run_operator_call,
)

app = typer.Typer(help="Create, run, inspect and change a cluster.", no_args_is_help=True)

_PUBLIC_URL_HELP = (
    "The URL of a load balancer with a publicly trusted certificate, through which clients reach the nodes. "
    "{node} stands for the node id, which by default is the path."
)

NodeId = Annotated[str, typer.Argument(help="A node id, as `cluster status` shows it.")]
CoordinatorDirectory = Annotated[Path, typer.Argument(help="A coordinator's node directory on this host.")]


KeyHoldersOption = Annotated[
    str | None,
    typer.Option(
        help="1 or 3 key holders on the coordinators' hosts, or comma-separated [SITE=]HOST[:PORT]. "
        "Default: 3 with several coordinators, else 1. `init` creates none with 0, or off loopback."
    ),
]
OperatorHoldsKeysOption = Annotated[
    bool,
    typer.Option(
        "--operator-holds-keys",
        help="Off loopback: create the key holders in the cluster's directory. "
        "Whoever can read it can then read every update, and each privacy statement says so.",
    ),
]


def print_nodes(directory: Path) -> None:
    from fedlap.coordinator.problems.sites import find_site_notices
    from fedlap.operations.cluster.addresses import is_loopback_host
    from fedlap.operations.cluster.provisioning import get_node_directory, is_inside_cluster, list_topologies
    from fedlap.operations.custody.key_holders import describe_policy
    from fedlap.protocol.privacy import OPERATOR_KEYS_WARNING

    for topology in list_topologies(directory):
        for peer in topology.peers:
            columns = (peer.site, peer.url, str(get_node_directory(directory, peer.node_id)))
            typer.echo(f"{peer.node_id:<15} {'  '.join(filter(None, columns))}")
        sites = [peer.site for peer in topology.coordinators]
        for notice in find_site_notices(*(((), sites) if topology.key_holder_policy else (sites, ()))):
            typer.echo(f"Warning: {notice.message}")
        loopback_ids = [peer.node_id for peer in topology.peers if is_loopback_host(peer.host)]
        if 0 < len(loopback_ids) < len(topology.peers):
            typer.echo(
                f"No other host can connect to the loopback address of {', '.join(loopback_ids)}.", err=True
            )
        if topology.key_holder_policy is not None:
            typer.echo(describe_policy(topology.key_holder_policy))
            if is_inside_cluster(get_node_directory(directory, topology.peers[0].node_id).parents[1]):
                typer.echo(OPERATOR_KEYS_WARNING)


@app.command("init")
def initialise_cluster(
    coordinators: Annotated[
        str,
        typer.Option(help="A number of nodes (1, 3 or 5), or comma-separated [SITE=]HOST[:PORT] addresses."),
    ] = "3",
    aggregators: Annotated[
        str,
        typer.Option(
            help="A number of nodes on the coordinators' hosts, or comma-separated [SITE=]HOST[:PORT]."
        ),
    ] = "2",
    sites: Annotated[
        str, typer.Option(help="Comma-separated site names, which the nodes of each role take in turn.")
    ] = "",
    key_holders: KeyHoldersOption = None,
    operator_holds_keys: OperatorHoldsKeysOption = False,
    min_sum_size: MinSumSizeOption = None,
    min_noise: MinNoiseOption = None,
    max_epsilon: MaxEpsilonOption = None,
    max_total_epsilon: MaxTotalEpsilonOption = None,
    budget_period: BudgetPeriodOption = None,
    base_port: Annotated[int, typer.Option(help="First port for nodes without one.")] = 7400,
    public_url: Annotated[str | None, typer.Option(help=_PUBLIC_URL_HELP)] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Create the keys, one directory per node, and the operator's access profile."""
    from fedlap.operations.cluster import changes
    from fedlap.operations.cluster.provisioning import OPERATOR_PROFILE_NAME, list_topologies
    from fedlap.operations.custody.key_holders import PolicyOptions

    options = PolicyOptions(min_sum_size, min_noise, max_epsilon, max_total_epsilon, budget_period)
    changes.create_cluster(
        cluster,
        coordinators,
        aggregators,
        base_port,
        public_url,
        key_holders,
        options,
        operator_holds_keys,
        sites,
    )
    print_nodes(cluster)
    if len(list_topologies(cluster)) == 1:
        typer.echo(
            "No key holders yet. Another party runs `fedlap key-holder init` and `key-holder grant`, "
            "and you `fedlap cluster add-key-holders --grant FILE`."
        )
    typer.echo(f"Operator profile: {cluster / OPERATOR_PROFILE_NAME}")
    typer.echo(
        "Start local nodes with `fedlap cluster up`, or each on its host with `fedlap node DIRECTORY`."
    )


@app.command("up")
def run_cluster(cluster: ClusterOption = DEFAULT_CLUSTER_DIRECTORY) -> None:
    """Run all nodes of a local cluster until Ctrl-C."""
    from fedlap.operations.cluster.processes import run_local_cluster
    from fedlap.runtime.node import run_until_signalled

    run_until_signalled(run_local_cluster(cluster, typer.echo))


@app.command("status")
def show_status(profile: ProfileOption = DEFAULT_PROFILE_PATH, as_json: JsonOption = False) -> None:
    """Show the leader, every node, and each problem with its fix. Exits with status 1 on a problem."""
    from fedlap.operations.cluster.diagnosis import diagnose_cluster, format_report
    from fedlap.protocol.encoding import encode_message

    report = diagnose_cluster(run_operator_call(profile, lambda client: client.get_node_statuses()))
    typer.echo(encode_message(report) if as_json else format_report(report))
    raise typer.Exit(1 if report.problems else 0)


@app.command("audit-log")
def show_audit_log(profile: ProfileOption = DEFAULT_PROFILE_PATH, as_json: JsonOption = False) -> None:
    """Show who changed, revoked or signed what, oldest first, also at your own key holders."""
    import heapq

    from fedlap.cli.audit_display import format_audit_log
    from fedlap.protocol.errors import FedlapError

    entries = run_operator_call(profile, lambda client: client.read_audit_log())
    try:
        key_holder_entries = run_operator_call(profile, lambda client: client.read_key_holder_audit_log())
    except FedlapError as error:
        print_result(entries, format_audit_log, as_json)
        raise FedlapError(f"the audit log lacks the entries of the key holders: {error}") from error
    key_holder_entries.sort(key=lambda entry: entry.unix_seconds)
    entries = list(heapq.merge(entries, key_holder_entries, key=lambda entry: entry.unix_seconds))
    print_result(entries, format_audit_log, as_json)


@app.command("replace")
def replace_node(
    node_id: NodeId,
    address: Annotated[str | None, typer.Option(help="New [SITE=]HOST[:PORT]. Default: unchanged.")] = None,
    min_serial: MinSerialOption = 0,
    cluster: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Prepare the directory of a replacement for a lost node."""
    from fedlap.operations.cluster import changes

    for number, step in enumerate(
        changes.replace_node(cluster, node_id, address, min_serial=min_serial), start=1
    ):
        typer.echo(f"{number}. {step}")


@app.command("add-aggregator")
def add_aggregator(
    address: Annotated[str, typer.Argument(help="[SITE=]HOST[:PORT].")] = "127.0.0.1",
    site: Annotated[str, typer.Option(help="Default: that of the host's other nodes.")] = "",
    cluster: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Prepare the directory of a new aggregator. It joins when it starts, also during a job."""
    from fedlap.operations.cluster import changes

    node_directory = changes.add_aggregator(cluster, address, site)
    typer.echo(f"Copy {node_directory} to its host and start it with `fedlap node DIRECTORY`.")


@app.command("set-site")
def set_site(
    site: Annotated[str, typer.Argument(help="The name of a data centre or region.")],
    node_ids: Annotated[list[str], typer.Argument(help="The nodes that run there.")],
    cluster: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Record the site of existing nodes."""
    from fedlap.operations.cluster import changes

    changes.set_site(cluster, site, node_ids)
    typer.echo(REDEPLOY_INSTRUCTION)


@app.command("set-public-url")
def set_public_url(
    public_url: Annotated[str, typer.Argument(help=f"{_PUBLIC_URL_HELP} An empty URL removes it.")],
    cluster: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Change the address at which clients reach the cluster."""
    from fedlap.operations.cluster import changes

    changes.set_public_url(cluster, public_url or None)
    steps = changes.list_issuer_steps(cluster, needs_bootstrap_file=True)
    typer.echo(" ".join([REDEPLOY_INSTRUCTION, "Clients need new profiles.", *steps]))


@app.command("add-key-holders")
def add_key_holders(
    key_holders: KeyHoldersOption = None,
    operator_holds_keys: OperatorHoldsKeysOption = False,
    min_sum_size: MinSumSizeOption = None,
    min_noise: MinNoiseOption = None,
    max_epsilon: MaxEpsilonOption = None,
    max_total_epsilon: MaxTotalEpsilonOption = None,
    budget_period: BudgetPeriodOption = None,
    grant: Annotated[
        Path | None, typer.Option(help="Use the key holders whose `key-holder grant` wrote this file.")
    ] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Create key holders for a cluster that has none, or connect it to another organisation's."""
    from fedlap.operations.cluster import changes, provisioning
    from fedlap.operations.custody import key_holders as setup

    options = setup.PolicyOptions(min_sum_size, min_noise, max_epsilon, max_total_epsilon, budget_period)
    if grant is None:
        topology = provisioning.load_topology(cluster)
        planned = setup.plan_key_holders(key_holders, options, topology, None, operator_holds_keys)
        provisioning.add_key_holders(cluster, planned)
        print_nodes(cluster)
    elif key_holders is not None or operator_holds_keys or options != setup.PolicyOptions():
        raise typer.BadParameter("with --grant, the key holders choose their own addresses and policy")
    else:
        setup.connect_key_holders(cluster, grant)
    steps = [] if grant else changes.list_issuer_steps(cluster, needs_bootstrap_file=True)
    typer.echo(" ".join([REDEPLOY_INSTRUCTION, *steps]))
    typer.echo("If these key holders are new, they must enrol the clients.")


@app.command("drain")
def drain_aggregator(node_id: NodeId, profile: ProfileOption = DEFAULT_PROFILE_PATH) -> None:
    """Send no new uploads to an aggregator, and wait until its updates are committed."""
    from fedlap.operations.cluster import drain

    run_operator_call(profile, lambda client: drain.drain_aggregator(client, node_id, typer.echo))


@app.command("undrain")
def undrain_aggregator(node_id: NodeId, profile: ProfileOption = DEFAULT_PROFILE_PATH) -> None:
    """Let a drained aggregator take uploads again."""
    run_operator_call(profile, lambda client: client.drain_aggregator(node_id, is_draining=False))
    typer.echo(f"{node_id} takes uploads again.")


@app.command("rotate")
def rotate_key(
    kind: Annotated[Literal["certificate", "token"], typer.Argument(help="Which signing key.")],
    step: RotationStepArgument,
    cluster: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Replace a signing key without downtime: trust a new key, sign with it, then drop the old one."""
    from fedlap.operations.cluster import changes

    typer.echo(f"{REDEPLOY_INSTRUCTION}\n{changes.rotate_key(cluster, kind, step)}")


@app.command("renew")
def renew_credentials(cluster: ClusterOption = DEFAULT_CLUSTER_DIRECTORY) -> None:
    """Issue new certificates and tokens to all nodes, and a new operator profile, from the same keys."""
    from fedlap.operations.cluster import changes

    changes.renew_credentials(cluster)
    steps = [REDEPLOY_INSTRUCTION, *changes.list_issuer_steps(cluster), *changes.list_rotation_steps(cluster)]
    typer.echo(" ".join(steps))


@app.command("backup")
def create_backup(
    node_directory: CoordinatorDirectory,
    backup_directory: Annotated[Path, typer.Argument(help="A new directory, or a backup to update.")],
    offline: Annotated[
        bool,
        typer.Option("--offline", help="The other coordinators are stopped or lost."),
    ] = False,
    include_unconfirmed: Annotated[
        bool,
        typer.Option(
            "--include-unconfirmed",
            help="If this coordinator alone survives, also save a last change that may not be committed.",
        ),
    ] = False,
    verify: Annotated[
        bool,
        typer.Option("--verify", help="Verify and repair every saved blob, instead of a second's worth."),
    ] = False,
) -> None:
    """Copy all jobs and versions from a coordinator, which may be running."""
    from fedlap.operations.backups import backup

    state = backup.create_backup(
        node_directory,
        backup_directory,
        is_offline=offline,
        includes_unconfirmed=include_unconfirmed,
        verifies_all=verify,
    )
    typer.echo(f"Saved:\n{backup.format_jobs(state)}")


def _replace_revoked_operator(node_directory: Path, entries: set[str], fingerprints: tuple[str, ...]) -> None:
    """Keep operator.toml valid under the restored revocation `entries`, or print the command that does."""
    from fedlap.operations.cluster.provisioning import OPERATOR_PROFILE_NAME, has_authority
    from fedlap.operations.enrolment.revocation_entries import is_from_other_cluster, replace_revoked_operator
    from fedlap.protocol.errors import FedlapError

    directory = node_directory.absolute().parent.parent
    try:
        if is_from_other_cluster(node_directory, fingerprints):
            entries = entries | {"subject:operator"}  # An aggregator's disk can still bring this entry.
        if entries and has_authority(directory):
            if subject := replace_revoked_operator(directory, entries):
                report_replaced_operator(directory / OPERATOR_PROFILE_NAME, subject)
            return
    except (FedlapError, OSError) as error:
        # The restore has succeeded, and a repetition would be refused.
        typer.echo(f"{directory / OPERATOR_PROFILE_NAME} is unchanged, and may be revoked: {error}", err=True)
    if "subject:operator" in entries:
        typer.echo(
            "That history may revoke subject:operator, which a new cluster's operator.toml has. Replace its "
            "token with `fedlap token issue NEW_NAME --role operator --output cluster/operator.toml`."
        )


@app.command("restore")
def restore_backup(
    backup_directory: Annotated[Path, typer.Argument(help="A directory from `cluster backup`.")],
    node_directory: CoordinatorDirectory,
) -> None:
    """Restore a backup to one stopped, empty coordinator, after all coordinators have lost their data."""
    from fedlap.operations.backups import backup

    damage = None
    try:
        state = backup.restore_backup(backup_directory, node_directory)
    except backup.DamagedBackupError as error:
        state, damage = error.state, error
    typer.echo(f"Restored:\n{backup.format_jobs(state)}")
    _replace_revoked_operator(node_directory, set(state.revocations), state.authority_fingerprints)
    typer.echo("Start all nodes. Continue an interrupted job with `fedlap job submit JOB_FILE --from JOB`.")
    typer.echo(
        "If the key holders are new, first run `fedlap key-holder merge` on each former one's data "
        "directory. Otherwise they lack the clients' costs, and a continuation states no epsilon."
    )
    if damage:
        raise damage
