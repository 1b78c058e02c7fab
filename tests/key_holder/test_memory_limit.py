"""The memory by which a key holder sizes its workers and its sums."""

import psutil
import pytest

from fedlap.cgroups import read_memory_limit


@pytest.mark.parametrize(
    ("groups", "files", "expected_bytes"),
    [
        ("0::/", {"memory.max": 2**29}, 2**29),
        ("0::/a/b", {"a/b/memory.max": "max", "a/memory.max": 2**28, "memory.max": 2**29}, 2**28),
        ("4:memory:/host/path\n1:cpu:/", {"memory/memory.limit_in_bytes": 2**29}, 2**29),
        ("4:memory:/", {"memory/memory.limit_in_bytes": 2**63 - 4096}, psutil.virtual_memory().total),
        ("0::/", {}, psutil.virtual_memory().total),
    ],
)
def test_a_control_group_limits_the_memory(tmp_path, groups, files, expected_bytes):
    files = {f"sys/fs/cgroup/{name}": text for name, text in files.items()} | {"proc/self/cgroup": groups}
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    assert read_memory_limit(tmp_path) == expected_bytes
