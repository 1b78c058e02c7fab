"""The offline conversion of a directory of an earlier release. Nodes convert their data when they start."""

import contextlib
import logging
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from fedlap.coordinator.state.migration import read_state
from fedlap.operations.cluster import provisioning
from fedlap.operations.cluster.credential_upgrade import list_credential_changes, upgrade_credentials
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import FedlapError, NotFoundError
from fedlap.protocol.job import JobDescriptor
from fedlap.replication import state_files
from fedlap.runtime.config import NODE_FILE_NAME, NodeConfig, load_node_config
from fedlap.security.files import has_current_credentials
from fedlap.storage.blobs import BlobStore
from fedlap.storage.locks import lock_directory, wait_for_directory_lock

logger = logging.getLogger(__name__)

_DEPLOYMENT_STEP = (
    "Copy each node's directory, without its `data`, over the one on its host, and start all nodes."
)
_CANCELLATION_NOTICE = "The first start cancels every job that has not ended."
_KEY_HOLDER_STEP = (
    "Clients refuse every job of a cluster without key holders: run `fedlap cluster add-key-holders`, "
    "and `fedlap key-holder enrol` for the clients."
)


@dataclass(frozen=True)
class UpgradeReport:
    is_current: bool
    """The directory's nodes can start with this release."""
    changes: Sequence[str]
    """Those that were made, or in a check would be."""
    notices: Sequence[str]
    next_steps: Sequence[str]


def upgrade_directory(directory: Path, *, is_check: bool = False) -> UpgradeReport:
    """Convert the directory of a cluster, of key holders or of one node. `is_check` writes nothing."""
    root = _find_root(directory)
    configs = [load_node_config(directory)] if root is None else _load_node_configs(root)
    changes = [] if root is None else list_credential_changes(root)
    is_outdated = (
        bool(changes)
        if root
        else not has_current_credentials(configs[0].credentials_path, configs[0].role == "coordinator")
    )
    notices, steps = list(_describe_cancellations(configs, is_outdated)), []
    is_current = not (is_check and changes)
    if root is None:
        if is_outdated:
            is_current = False
            steps.append(
                f"{configs[0].node_id} needs new credentials: run `fedlap upgrade` on the directory that has "
                f"authority.toml, and copy its nodes/{configs[0].node_id}, without `data`, over {directory}."
            )
    elif len(topologies := provisioning.list_topologies(root)) == 1:
        has_key_holders = topologies[0].key_holder_policy or provisioning.load_grant(root)
        steps += [] if has_key_holders else [_KEY_HOLDER_STEP]
    if root is not None and changes:
        _validate_files(root)
    if not is_check:
        with _lock_nodes(configs if changes else ()):
            steps += [] if root is None else upgrade_credentials(root)
        steps += [_DEPLOYMENT_STEP] if changes else []
    return UpgradeReport(is_current, changes, notices, steps)


def upgrade_before_start(directory: Path) -> None:
    """Convert the credentials of a cluster's or node's `directory`, if the signing keys are beside it.

    Of nodes that start together, one converts the credentials of all, and the others wait for it.
    """
    if (root := _find_root(directory)) is None:
        return
    if root.name == provisioning.KEY_HOLDER_DIRECTORY_NAME and provisioning.has_authority(root.parent):
        root = root.parent
    with wait_for_directory_lock(root / "nodes"):
        if list_credential_changes(root):
            steps = upgrade_credentials(root)
            logger.warning("Upgraded the credentials in %s. %s", root, " ".join(steps))


def _find_root(directory: Path) -> Path | None:
    """Return the directory with the signing keys, or None for a node's directory that is apart from it."""
    if provisioning.has_topology(directory):
        return directory
    if not (directory / NODE_FILE_NAME).is_file():
        raise NotFoundError(
            f"{directory} is not the directory of a cluster, of key holders or of a node; "
            "backups, exports and the directories of clients need no conversion"
        )
    root = directory.resolve().parent.parent
    return root if directory.resolve().parent.name == "nodes" and provisioning.has_authority(root) else None


def _load_node_configs(root: Path) -> list[NodeConfig]:
    peers = [peer for topology in provisioning.list_topologies(root) for peer in topology.peers]
    paths = [provisioning.get_node_directory(root, peer.node_id) for peer in peers]
    return [load_node_config(path) for path in paths if (path / NODE_FILE_NAME).exists()]


def _validate_files(root: Path) -> None:
    for path in filter(provisioning.has_topology, (root, root / provisioning.KEY_HOLDER_DIRECTORY_NAME)):
        topology, authority = provisioning.load_topology(path), provisioning.load_authority(path)
        provisioning.validate_directory(path, topology, authority)


@contextlib.contextmanager
def _lock_nodes(configs: Sequence[NodeConfig]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for config in configs:
            if config.data_directory.exists():
                message = f"{config.node_id} is running: stop every node before the upgrade"
                stack.enter_context(lock_directory(config.data_directory, message))
        yield


def _describe_cancellations(configs: Sequence[NodeConfig], is_outdated: bool) -> Iterator[str]:
    """Name the jobs that the first leader will cancel, as far as a coordinator's data is on this host."""
    directories = [config.data_directory for config in configs if config.role == "coordinator"]
    if is_outdated and directories and not any(map(Path.exists, directories)):
        yield f"{_CANCELLATION_NOTICE} To list them, run `fedlap upgrade --check` on a coordinator's host."
        return
    try:
        if not (records := {path: state_files.read_record(path) for path in directories}):
            return
        directory = max(records, key=lambda path: records[path].position)
        blobs = BlobStore(directory / state_files.BLOB_DIRECTORY_NAME, is_read_only=True)
        for job in (job for job in read_state(records[directory], blobs).jobs if not job.has_ended):
            if decode_message(blobs.read_blob(job.descriptor_digest), JobDescriptor).is_retired:
                yield (
                    f"The first start cancels job {job.job_id}, which is {job.phase} at version "
                    f"{job.latest_version}. Continue it with "
                    f"`fedlap job submit JOB_FILE --from {job.job_id}`."
                )
    except (FedlapError, OSError) as error:  # A replica repairs its data when it starts.
        yield f"{_CANCELLATION_NOTICE} They cannot be listed: {error}"
