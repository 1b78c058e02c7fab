"""Runs a scenario's block, cohort and links on Flower, in the namespaces that `fedlap simulate` uses.

compare.py starts this process as the router of a private network namespace and as process 1 of a private PID
namespace, so its exit kills every Flower process.
Usage: python flower_run.py FLOWER_PYTHON grpc|superlink SCENARIO_JSON OUTPUT_DIRECTORY
"""

import contextlib
import json
import os
import socket
import sys
import time
from pathlib import Path

import psutil

from fedlap.protocol.encoding import decode_message
from fedlap.simulation.network.namespaces import Namespace, Router, SegmentCounts, get_link_address
from fedlap.simulation.network.shaping import compute_max_segment_count, read_shaped_bytes, shape_links
from fedlap.simulation.scenario import Scenario
from fedlap.simulation.scenario.plan import get_worker_network

RESULT_FILE_NAME = "result.json"
_SOURCE_DIRECTORY = Path(__file__).absolute().parent
_SERVER_HOST, _SERVER_PORT = get_link_address(0), 8080
_SERVER_ADDRESS = f"{_SERVER_HOST}:{_SERVER_PORT}"
_POLL_SECONDS = 0.1
_ROUND_TIMEOUT_SECONDS = 900
_COMMANDS = {
    "grpc": ("python -m flower_grpc server", "python -m flower_grpc client"),
    "superlink": (
        f"flower-superlink --insecure --host {_SERVER_HOST} --port {_SERVER_PORT}",
        f"flower-supernode --insecure --superlink {_SERVER_ADDRESS} --host 127.0.0.1",
    ),
}
_CLI_CONFIG = f'[superlink.benchmark]\naddress = "{_SERVER_ADDRESS}"\ninsecure = true\n'


def run_flower(
    flower_python: Path, api: str, is_secure: bool, scenario: Scenario, output_directory: Path
) -> None:
    fleet, parameter_count = scenario.fleet, scenario.model.block_parameters
    event_path, log_path = output_directory / "events.jsonl", output_directory / "flower.log"
    event_path.write_text("")
    log_path.write_text("")
    settings = {
        "address": _SERVER_ADDRESS,
        "rounds": scenario.rounds,
        "client_count": fleet.clients_per_round,
        "parameter_count": parameter_count,
        "train_seconds": fleet.train_seconds,
        "is_secure": is_secure,
        "event_path": str(event_path),
    }
    environment = os.environ | {
        "PATH": f"{flower_python.parent}{os.pathsep}{os.environ['PATH']}",
        "PYTHONPATH": str(_SOURCE_DIRECTORY),
        "BENCHMARK_SETTINGS": json.dumps(settings),
        "OPENBLAS_NUM_THREADS": "1",
        "FLWR_TELEMETRY_ENABLED": "0",
        "FLWR_DISABLE_UPDATE_CHECK": "1",
        "FLWR_DISABLE_RUNTIME_DEPENDENCY_INSTALLATION": "1",
    }
    processes: list[psutil.Popen] = []

    def start_process(command: list[str], namespace: Namespace) -> None:
        home_directory = output_directory / f"home-{len(processes)}"
        home_directory.mkdir(exist_ok=True)
        (home_directory / "config.toml").write_text(_CLI_CONFIG)
        with log_path.open("a") as log_file:
            processes.append(
                psutil.Popen(
                    [*namespace.command_prefix, *command],
                    stdout=log_file,
                    stderr=log_file,
                    env=environment | {"FLWR_HOME": str(home_directory)},
                )
            )

    def wait_until(is_done) -> None:
        deadline = time.monotonic() + _ROUND_TIMEOUT_SECONDS
        while not is_done():
            if any(process.poll() for process in processes) or time.monotonic() > deadline:
                sys.exit(f"a Flower process failed or timed out; see {log_path}")
            time.sleep(_POLL_SECONDS)

    rate = 2 * parameter_count / (fleet.transfer_ratio * fleet.train_seconds)
    segment_count = compute_max_segment_count(rate * min(fleet.uplink_factor, 1))
    router = Router(contextlib.ExitStack(), segment_count)
    server_command, client_command = _COMMANDS[api]
    server_namespace = router.create_namespace(0)
    start_process(server_command.split(), server_namespace)
    wait_until(is_server_listening)
    client_namespaces = []
    for index in range(1, fleet.clients_per_round + 1):
        # gRPC cannot bind a source address, so each client has its own namespace.
        namespace, address = (
            router.create_namespace(
                index, get_worker_network(index), SegmentCounts(segment_count, segment_count)
            ),
            get_link_address(index),
        )
        shape_links(namespace, {address: rate * fleet.uplink_factor}, {address: rate})
        start_process(client_command.split(), namespace)
        client_namespaces.append(namespace)
    if api == "superlink":
        start_process(["flwr", "run", str(_SOURCE_DIRECTORY / "flower_app"), "benchmark"], server_namespace)
    cpu_seconds = []
    for _ in range(scenario.rounds + 1):
        wait_until(lambda: event_path.read_text().count("\n") > len(cpu_seconds))
        cpu_seconds.append(read_tree_cpu_seconds(processes[0]))
    link_bytes = [read_shaped_bytes(namespace) for namespace in client_namespaces]
    result = {
        "events": [json.loads(line) for line in event_path.read_text().splitlines()],
        "cpu_seconds": cpu_seconds,
        "download_bytes": sum(received_bytes for received_bytes, _ in link_bytes),
        "upload_bytes": sum(sent_bytes for _, sent_bytes in link_bytes),
        "rss_bytes": sum(map(read_peak_rss_bytes, list_process_tree(processes[0]))),
    }
    (output_directory / RESULT_FILE_NAME).write_text(json.dumps(result))


def list_process_tree(root: psutil.Process) -> list[psutil.Process]:
    return [root, *root.children(recursive=True)]


def read_tree_cpu_seconds(root: psutil.Process) -> float:
    """Return the user and system time of `root` and its descendants, including those that have exited."""
    return sum(sum(process.cpu_times()[:4]) for process in list_process_tree(root))


def read_peak_rss_bytes(process: psutil.Process) -> int:
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return sum(int(line.split()[1]) * 1024 for line in lines if line.startswith("VmHWM:"))


def is_server_listening() -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((_SERVER_HOST, _SERVER_PORT)) == 0


if __name__ == "__main__":
    is_secure, scenario = json.loads(sys.argv[3]), decode_message(sys.argv[4], Scenario)
    run_flower(Path(sys.argv[1]), sys.argv[2], is_secure, scenario, Path(sys.argv[5]))
