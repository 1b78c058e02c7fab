import platform

import pytest

from fedlap.replication.etcd_settings import build_environment
from fedlap.transport.config import load_node_config
from fedlap.transport.provisioning import get_node_directory
from tests.support.cluster import provision_cluster


@pytest.mark.parametrize(("machine", "expected"), [("x86_64", None), ("aarch64", "arm64")])
def test_member_is_permitted_to_start_on_arm64(tmp_path, monkeypatch, machine, expected):
    provision_cluster(tmp_path, 3)
    monkeypatch.setattr(platform, "machine", lambda: machine)
    monkeypatch.delenv("ETCD_UNSUPPORTED_ARCH", raising=False)
    config = load_node_config(get_node_directory(tmp_path, "coordinator-2"))

    assert build_environment(config, tmp_path, 1).get("ETCD_UNSUPPORTED_ARCH") == expected
