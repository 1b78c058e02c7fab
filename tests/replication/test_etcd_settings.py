import platform

import pytest

from fedlap.operations.provisioning import get_node_directory
from fedlap.replication.etcd.settings import build_environment
from fedlap.runtime.config import load_node_config
from tests.support.cluster import provision_cluster


@pytest.fixture
def build_for_version(tmp_path, monkeypatch):
    def build_member_environment(version):
        provision_cluster(tmp_path / "cluster", 3)
        (tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
        (tmp_path / "etcd").chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path))
        monkeypatch.delenv("ETCD_UNSUPPORTED_ARCH", raising=False)
        config = load_node_config(get_node_directory(tmp_path / "cluster", "coordinator-2"))
        return build_environment(config, tmp_path, 1)

    return build_member_environment


@pytest.mark.parametrize(("machine", "expected"), [("x86_64", None), ("aarch64", "arm64")])
def test_member_is_permitted_to_start_on_arm64(build_for_version, monkeypatch, machine, expected):
    monkeypatch.setattr(platform, "machine", lambda: machine)
    assert build_for_version("3.4.23").get("ETCD_UNSUPPORTED_ARCH") == expected


@pytest.mark.parametrize(
    ("version", "prefix"), [("3.5.16", "ETCD_EXPERIMENTAL"), ("3.6.4", "ETCD"), ("3.10.0", "ETCD")]
)
def test_renamed_setting_has_only_the_name_of_the_installed_release(build_for_version, version, prefix):
    names = [name for name in build_for_version(version) if "SAN_VERIFICATION" in name]
    assert names == [f"{prefix}_PEER_SKIP_CLIENT_SAN_VERIFICATION"]
