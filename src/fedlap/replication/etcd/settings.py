"""The configuration of a coordinator's own etcd member."""

import os
import platform
import re
import socket
import subprocess
from pathlib import Path

from fedlap.protocol.errors import UnavailableError
from fedlap.runtime.config import NodeConfig, PeerConfig, format_url

_INHERITED_VARIABLES = ("PATH", "ETCD_UNSUPPORTED_ARCH")


def get_client_url(config: NodeConfig) -> str:
    own = _get_own_peer(config)
    return format_url(own.host, own.etcd_client_port)


def build_environment(config: NodeConfig, directory: Path, generation: int) -> dict[str, str]:
    """Configure etcd by variables: a release ignores the ones it lacks, but refuses such flags. Blocks."""
    own = _get_own_peer(config)
    # etcd listens on IP addresses only.
    listen_address = str(socket.getaddrinfo(config.listen_host, None)[0][4][0])
    settings: dict[str, object] = {
        "name": own.node_id,
        "data_dir": directory,
        "listen_client_urls": format_url(listen_address, own.etcd_client_port),
        "listen_peer_urls": format_url(listen_address, own.etcd_peer_port),
        "advertise_client_urls": get_client_url(config),
        "initial_advertise_peer_urls": format_url(own.host, own.etcd_peer_port),
        "initial_cluster": ",".join(
            f"{peer.node_id}={format_url(peer.host, peer.etcd_peer_port)}" for peer in config.coordinators
        ),
        "initial_cluster_token": f"fedlap-{generation}",
        "heartbeat_interval": 100,
        "election_timeout": 500,
        "pre_vote": "true",
        # No start reads the data again, and an fsync would wait behind those of large blobs.
        "unsafe_no_fsync": "true",
        "snapshot_count": 1000,
        "max_snapshots": 1,
        "max_wals": 1,
        "auto_compaction_retention": 1,
        "logger": "zap",
        "log_level": "error",
    }
    for prefix in ("", "peer_"):
        settings[f"{prefix}client_cert_auth"] = "true"
        settings[f"{prefix}trusted_ca_file"] = config.ca_path
        settings[f"{prefix}cert_file"] = config.certificate_path
        settings[f"{prefix}key_file"] = config.key_path
    environment = {name: value for name, value in os.environ.items() if name in _INHERITED_VARIABLES}
    environment["GOMAXPROCS"] = "1"
    if platform.machine() == "aarch64":
        # Without this, etcd 3.4 exits at once on that architecture.
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    # A peer's source address need not be in its certificate. 3.6 renamed this and refuses both names.
    name_prefix = "experimental_" if _read_etcd_version(environment) < (3, 6) else ""
    settings[f"{name_prefix}peer_skip_client_san_verification"] = "true"
    return environment | {f"ETCD_{name.upper()}": str(value) for name, value in settings.items()}


def _read_etcd_version(environment: dict[str, str]) -> tuple[int, int]:
    output = subprocess.run(["etcd", "--version"], env=environment, capture_output=True, text=True).stdout
    if (match := re.search(r"etcd Version: (\d+)\.(\d+)", output)) is None:
        raise UnavailableError(f"`etcd --version` printed no version: {output[:200]!r}")
    return int(match[1]), int(match[2])


def _get_own_peer(config: NodeConfig) -> PeerConfig:
    return next(peer for peer in config.coordinators if peer.node_id == config.node_id)
