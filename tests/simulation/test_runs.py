"""Whole runs with real server and worker processes."""

import json
import shutil
import subprocess
import sys

import psutil
import pytest
import torch

from fedlap.simulation import prepare
from fedlap.simulation.network.namespaces import is_isolation_permitted
from fedlap.simulation.run import run_simulation
from fedlap.simulation.scenario import load_scenario
from tests.support.checkpoints import create_checkpoint, write_chats
from tests.support.scenarios import format_fault, write_scenario


def list_run_processes(directory):
    processes = psutil.process_iter(["cmdline"])
    return [process for process in processes if str(directory) in " ".join(process.info["cmdline"] or ())]


@pytest.mark.skipif(not is_isolation_permitted(), reason="needs namespaces")
def test_faulty_scenario_passes_the_audit_on_shaped_links(tmp_path):
    faults = [
        (1, "upload", "kill", "aggregator"),
        (2, "seal", "pause", "aggregator"),
        (2, "download", "kill", "clients"),
        (3, "upload", "partition", "leader", 1),
        (3, "commit", "fill_disk", "follower"),
        (4, "download", "partition", "clients", 2),
        (5, "commit", "restore_old_disk", "leader"),
        (6, "seal", "corrupt_disk", "aggregator"),
        (6, "seal", "wipe_disk", "follower"),
        (2, "release", "kill", "key_holder"),
        (7, "seal", "hang_fsync", "leader", 3),
        (7, "upload", "hang_load", "clients", 3),
    ]
    partial_faults = (
        format_fault(8, "upload", "slow_link", "aggregator", 2, link_mbit_s=0.1),
        format_fault(9, "seal", "partition", "leader", 2, peer="all_aggregators", direction="outgoing"),
    )
    scenario_path = write_scenario(
        tmp_path, "".join((*(format_fault(*fault) for fault in faults), *partial_faults))
    )
    output_directory = tmp_path / "run"
    command = [sys.executable, "-m", "fedlap", "simulate", scenario_path, "--output-dir", output_directory]
    subprocess.run([*command, "--set", "rounds=10", "--set", "fleet.reconnect_fraction=0.2"], check=True)

    report = json.loads((output_directory / "report.json").read_text())
    assert (report["rounds_committed"], report["faults_injected"], report["shaping"]) == (10, 14, "tc")
    assert report["violations"] == report["errors"] == []
    assert report["leader_changes"] >= 1
    assert 0 < report["aggregation_error"] < 0.5
    assert report["max_fault_delay_periods"] == max(
        fault["max_delay_periods"] or 0 for fault in report["faults"]
    )
    assert report["effective_ratio"] == pytest.approx(report["time_ratio"] / report["counted_work"])
    assert report["max_selection_factor"] <= 1.3
    assert report["upload_bytes_per_update"] > 20_001 * 2 / 8
    assert report["server_cpu_seconds_per_update"] > 0 < min(report["peak_rss_bytes"].values())
    page = (output_directory / "report.html").read_text()
    assert "restore_old_disk leader" in page and "src=" not in page
    assert not (output_directory / "scratch").exists()
    assert list_run_processes(output_directory) == []


def test_rolling_restart_skips_a_dead_server_and_drains_the_aggregator(tmp_path):
    faults = format_fault(1, "commit", "kill", "aggregator", 0) + format_fault(
        3, "upload", "rolling_restart", "all_aggregators"
    )
    output_directory = tmp_path / "run"
    command = [sys.executable, "-m", "fedlap", "simulate", write_scenario(tmp_path, faults)]
    options = ["--output-dir", output_directory, "--set", "rounds=7", "--set", "cluster.aggregators=2"]
    subprocess.run([*command, *options], check=True)

    report = json.loads((output_directory / "report.json").read_text())
    assert report["violations"] == report["errors"] == []
    assert [fault["effect_count"] for fault in report["faults"]] == [1, 1]
    logs = "".join(path.read_text() for path in (output_directory / "logs").glob("aggregator-*"))
    assert "stopping after the commit" in logs


def test_real_training_runs_on_loopback_where_namespaces_are_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(prepare, "is_isolation_permitted", lambda: False)
    torch.set_num_threads(1)
    create_checkpoint(tmp_path / "checkpoint")
    write_chats(tmp_path / "chats.jsonl", client_count=3)
    overrides = [
        "model={name='checkpoint'}",
        "data={train='chats.jsonl',eval='chats.jsonl'}",
        "fleet={population=2,clients_per_round=2}",
        "cluster={coordinators=1,aggregators=1}",
        # In rounds of milliseconds, the clients would sometimes omit stripes, which triples the error.
        "job={local_steps=4,max_length=64,learning_rate=1e-3,privacy_epsilon=inf,round_seconds=3}",
    ]
    report = run_simulation(load_scenario(write_scenario(tmp_path), overrides), tmp_path / "run")
    assert (report.errors, report.shaping, report.rounds_committed) == ([], "none", 3)
    assert 0 < report.aggregation_error < 0.2
    assert report.train_seconds > 0 < report.solo_train_seconds
    assert report.eval_loss_final < report.eval_loss_initial
    assert report.upload_bytes_per_update > 0 < report.download_bytes_per_update
    assert (tmp_path / "run" / "model" / "config.json").exists()


def test_hosts_send_their_records_to_the_collector(tmp_path):
    faults = format_fault(1, "upload", "kill", "aggregator")
    faults += format_fault(2, "seal", "slow_cpu", "leader", cpu_share=0.25)
    fedlap = [sys.executable, "-m", "fedlap", "simulate-hosts"]
    # Addresses of its own keep this run's fixed ports apart from those of a concurrent test run.
    prefix = f"127.{psutil.Process().pid // 256 % 254 + 1}.{psutil.Process().pid % 256}"
    hosts = {
        role: f"{prefix}.{index + 2}" for index, role in enumerate(("coordinator", "aggregator", "fleet"))
    }
    options = [f"--{role}-hosts={address}" for role, address in hosts.items()]
    options += [
        "--set=cluster={coordinators=1,aggregators=1}",
        "--set=fleet.transfer_ratio=0",
        "--workers-per-host=1",
    ]
    run_directory = tmp_path / "run"
    subprocess.run(
        [*fedlap, "prepare", write_scenario(tmp_path, faults), "--output-dir", run_directory, *options],
        check=True,
    )
    runners = [
        subprocess.Popen(
            [
                *fedlap,
                "run",
                shutil.copytree(run_directory, tmp_path / role),
                "--host",
                address,
            ]
        )
        for role, address in hosts.items()
    ]
    assert [runner.wait() for runner in runners] == [0, 0, 0]

    shutil.copytree(tmp_path / "fleet" / "results", run_directory / "results" / "fleet")
    incomplete = subprocess.run([*fedlap, "merge", run_directory], capture_output=True, text=True)
    assert incomplete.returncode == 1
    assert f"host {hosts['aggregator']} are missing" in incomplete.stderr
    assert "faults[0] (kill aggregator, round 1) did not fire" in incomplete.stderr

    subprocess.run([*fedlap, "merge", tmp_path / "coordinator"], check=True)
    report = json.loads((tmp_path / "coordinator" / "report.json").read_text())
    assert (report["lost_hosts"], report["leader_changes"]) == ([], 0)
    assert (report["rounds_committed"], report["faults_injected"], report["violations"]) == (3, 2, [])
    assert set(report["usage"]) == {"coordinator", "aggregator", "key_holder", "fleet"}
    nodes = report["time_use"]["simulation"]["nodes"]
    assert len(nodes) == sum(usage["node_count"] for usage in report["usage"].values())
    assert 0 < nodes["aggregator-1"]["loop_share"] <= 1
    assert "| aggregator-1 |" in (tmp_path / "coordinator" / "report.md").read_text()
