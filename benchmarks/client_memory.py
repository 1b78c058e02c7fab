"""Peak resident memory of two `fedlap client` processes that finish a job, on a loopback cluster.

    python benchmarks/training_step.py create llama-3b --gguf llama-3b.gguf
    python benchmarks/client_memory.py llama-3b run --cpus native arm
    python benchmarks/client_memory.py llama-3b.gguf run --small-client small/bin/fedlap

The job trains the first blocks, which need the most memory. A client that exceeds --limit-gb is killed,
as on a phone. --evict drops its blocks from the page cache continuously, so that every pass reads the disk.
To let the kernel enforce both, use --wrapper 'systemd-run --scope -p MemoryMax=2G -p MemorySwapMax=0'.
"""

import argparse
import contextlib
import itertools
import json
import os
import shlex
import subprocess
import sys
import time
from pathlib import Path

import psutil
from training_step import CAPABILITIES, write_chats

from fedlap.model.gguf.header import GgufHeader
from fedlap.protocol.job import create_schedule

FEDLAP = [sys.executable, "-m", "fedlap"]
CLIENT_PROGRAM = """
import torch
from fedlap.cli.main import main
if {capabilities}:
    torch.cpu.get_capabilities = lambda: {capabilities}
main()
"""


def run_fedlap(*arguments: object) -> str:
    return subprocess.check_output([*FEDLAP, *map(str, arguments)], text=True).strip()


def read_memory_gb(process_id: int, field_name: str) -> float:
    """Return 0 after the exit. VmHWM includes mapped pages, such as the libraries that a child shares."""
    lines = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    return max(
        (int(line.split()[1]) * 1024 / 1e9 for line in lines if line.startswith(field_name)), default=0
    )


def evict_blobs(directory: Path) -> None:
    for path in directory.glob("blobs/*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_disk_gb(directory: Path) -> float:
    output = subprocess.run(["du", "-sb", directory], capture_output=True, text=True).stdout
    return int(output.split()[0]) / 1e9


def count_layers(model: Path) -> int:
    if model.is_file():
        return sum(tensor.name.endswith(".attn_norm.weight") for tensor in GgufHeader(model).reader.tensors)
    return json.loads((model / "config.json").read_text())["num_hidden_layers"]


def write_job(arguments: argparse.Namespace) -> None:
    block_count = count_layers(arguments.model)
    seed = next(seed for seed in itertools.count() if create_schedule(block_count, 2, seed) == (1, 0))
    settings = {"model": str(arguments.model), "rounds": arguments.rounds, "clients_per_round": 2}
    settings |= {"local_steps": arguments.steps, "seed": seed}
    settings |= {"privacy_epsilon": "inf" if arguments.dense else 8}
    Path("job.toml").write_text(
        "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items())
    )
    write_chats(Path("chats.jsonl"), 512, 20)


def start_client(
    arguments: argparse.Namespace, name: str, cpu: str, memory_gb: float
) -> subprocess.Popen[bytes]:
    run_fedlap("token", "issue", name, "--output", f"{name}.toml")
    program = CLIENT_PROGRAM.format(capabilities=CAPABILITIES.get(cpu))
    command = [sys.executable, "-c", program, "client", "--backend", "pytorch"]
    if arguments.small_client:
        command = [arguments.small_client, "client", "--memory-gb", str(memory_gb)]
    options = ["--profile", f"{name}.toml", "--data", "chats.jsonl", "--directory", name, "--stop-after-job"]
    with Path(f"{name}.log").open("w") as log:
        return subprocess.Popen(
            [*shlex.split(arguments.wrapper), *command, *options],
            env=os.environ | {"OMP_NUM_THREADS": str(arguments.threads)},
            stderr=log,
        )


def run_job(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    run_fedlap("cluster", "init", "--coordinators", 1, "--aggregators", 1, "--base-port", arguments.base_port)
    cluster = stack.enter_context(subprocess.Popen([*FEDLAP, "cluster", "up"], stdout=subprocess.DEVNULL))
    stack.callback(cluster.terminate)
    write_job(arguments)
    with subprocess.Popen([*FEDLAP, "client", "seed", arguments.model, "--directory", "a"]):
        job_id = run_fedlap("job", "submit", "job.toml")
    if arguments.model.is_file():
        run_fedlap("client", "seed", arguments.model, "--directory", "b")
    else:
        Path("b").mkdir()
        subprocess.check_call(["cp", "-al", "a/blobs", "b/blobs"])
    clients = {}
    for name, cpu, memory_gb in zip("ab", arguments.cpus, arguments.memory_gb, strict=True):
        clients[name] = stack.enter_context(start_client(arguments, name, cpu, memory_gb))
        stack.callback(clients[name].kill)
    peaks = {
        name: dict.fromkeys(("peak_rss_gb", "tokenizer_private_gb", "peak_disk_gb"), 0.0) for name in clients
    }
    while running := [name for name, process in clients.items() if process.poll() is None]:
        for name in running:
            child_gb = sum(
                read_memory_gb(child.pid, "RssAnon") for child in psutil.Process(clients[name].pid).children()
            )
            values = (read_memory_gb(clients[name].pid, "VmHWM"), child_gb, measure_disk_gb(Path(name)))
            peaks[name] = {
                key: max(old, new) for (key, old), new in zip(peaks[name].items(), values, strict=True)
            }
            if peaks[name]["peak_rss_gb"] + peaks[name]["tokenizer_private_gb"] > arguments.limit_gb:
                sys.exit(f"client {name} exceeded --limit-gb: {peaks}")
            if arguments.evict:
                evict_blobs(Path(name))
        time.sleep(1)
    status = json.loads(run_fedlap("job", "status", job_id, "--json"))
    counted = [summary["counted_count"] for summary in status["history"]]
    exit_codes = [process.returncode for process in clients.values()]
    print(
        json.dumps({"phase": status["phase"], "counted_updates": counted, "exit_codes": exit_codes} | peaks)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model", type=lambda name: Path(name).resolve())
    parser.add_argument("output_directory", type=Path, help="needs four times the model's size")
    parser.add_argument("--cpus", nargs=2, choices=["native", *CAPABILITIES], default=["native", "arm-bf16"])
    parser.add_argument(
        "--small-client",
        type=lambda name: Path(name).absolute(),
        help="the command of a [device] installation",
    )
    parser.add_argument("--memory-gb", type=float, nargs=2, default=[1.0, 0.6], help="of the small clients")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--steps", type=int, default=2)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--dense", action="store_true", help="train every value, in a job without noise")
    parser.add_argument("--limit-gb", type=float, default=2.0)
    parser.add_argument("--evict", action="store_true")
    parser.add_argument("--wrapper", default="", help="a command that execs each client")
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir()
    with contextlib.chdir(arguments.output_directory), contextlib.ExitStack() as stack:
        run_job(arguments, stack)


if __name__ == "__main__":
    main()
