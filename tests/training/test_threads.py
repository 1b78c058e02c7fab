import pytest

from fedlap.runtime.cpus import count_usable_cpus
from fedlap.training.pytorch import threads


@pytest.mark.parametrize(
    ("groups", "files", "expected_count"),
    [
        ("0::/", {"cpu.max": "max 100000"}, 8),
        ("0::/", {"cpu.max": "150000 100000"}, 2),
        ("0::/slice/service", {"slice/cpu.max": "50000 100000", "slice/service/cpu.max": "max 100000"}, 1),
        (
            "3:cpu,cpuacct:/docker/1",
            {"cpu,cpuacct/cpu.cfs_quota_us": "300", "cpu,cpuacct/cpu.cfs_period_us": "100"},
            3,
        ),
        ("3:cpu:/\n2:cpuset:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100"}, 8),
    ],
)
def test_a_control_group_limits_the_cpu_count(tmp_path, monkeypatch, groups, files, expected_count):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(8)))
    files = {f"sys/fs/cgroup/{name}": text for name, text in files.items()} | {"proc/self/cgroup": groups}
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    assert count_usable_cpus(tmp_path) == expected_count


@pytest.mark.parametrize(("variable", "expected_counts"), [("", [1]), ("3", [])])
def test_idle_cores_outside_the_affinity_mask_do_not_count(monkeypatch, variable, expected_counts):
    monkeypatch.setenv("OMP_NUM_THREADS", variable)
    monkeypatch.setattr(threads, "_DEFAULT_THREAD_COUNT", 2)
    monkeypatch.setattr("os.sched_getaffinity", lambda _: {2, 3})
    monkeypatch.setattr("psutil.cpu_percent", lambda *_, percpu: [0, 0, 0, 100])
    monkeypatch.setattr("torch.set_num_threads", (counts := []).append)
    threads.limit_threads_to_idle_cores()
    assert counts == expected_counts


def test_threads_are_counted_without_an_affinity_mask(tmp_path, monkeypatch):
    monkeypatch.delattr("os.sched_getaffinity")
    monkeypatch.setattr("os.cpu_count", lambda: 3)
    monkeypatch.setenv("OMP_NUM_THREADS", "")
    monkeypatch.setattr("psutil.cpu_percent", lambda *_, percpu: [0, 100, 100])
    monkeypatch.setattr("torch.set_num_threads", (counts := []).append)
    threads.limit_threads_to_idle_cores()
    assert (count_usable_cpus(tmp_path), counts) == (3, [1])
