"""Tokens a second, load time and peak memory of the native client's trainer, beside the Python client's.

    python benchmarks/native_trainer.py prepare model.gguf chats.jsonl job
    make build-sdk-gcc build-sdk-clang
    python benchmarks/native_trainer.py compare job build/sdk/{gcc,clang}/tests/train_round

All train the stripes of a private job with 2,000 clients a round, alternately and each in a new process.
They draw different chats. `compare` prints one line of JSON per run.
"""

import argparse
import hashlib
import json
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import msgspec

from fedlap.client.revision import Revision
from fedlap.codec.stripes import get_block_values
from fedlap.model.gguf.values import open_block
from fedlap.model.value_sources import FileValues, MergedValues, iterate_values
from fedlap.protocol.job import JobDescriptor, JobSpec, create_descriptor
from fedlap.protocol.layout import TABLE_FILE_NAME
from fedlap.training.backend_choice import BackendOptions
from fedlap.training.trainer import ChatTrainer

MEMORY_BYTES = 400 * 2**20 + 330 * 10**6
"""The engine then gets the native trainer's default, after the Python client's own share."""


def hash_chunks(chunks) -> str:
    digest = hashlib.sha256()
    for chunk in chunks:
        digest.update(chunk)
    return digest.hexdigest()


def prepare_job(model_path: Path, chat_path: Path, directory: Path) -> None:
    """Write what a client stores: the assets, and a file of trained values for each block."""
    from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
    from fedlap.model.gguf.checkpoint import read_gguf_checkpoint
    from fedlap.model.importer import import_checkpoint
    from fedlap.protocol.privacy import PrivacyPolicy
    from fedlap.training.encoding.template_compiler import compile_template
    from fedlap.training.pytorch.causal_model import load_encoder

    directory.mkdir()
    (base_path := directory / "base.gguf").symlink_to(model_path.absolute())
    shutil.copy(chat_path, directory / "chats.jsonl")
    assets = read_gguf_checkpoint(model_path).assets
    for name, content in assets.items():
        (directory / name).write_bytes(content)
    vocabulary_size = json.loads(assets["config.json"])["vocab_size"]
    table = compile_template(load_encoder(directory, 512), directory, vocabulary_size, 512)
    (directory / TABLE_FILE_NAME).write_bytes(table)
    layout = import_checkpoint(model_path, hash_chunks).layout
    job = create_descriptor("benchmark", JobSpec(rounds=300, clients_per_round=2000), layout)
    job = add_masking(job, PrivacyPolicy(), BLANK_KEY, enrolled_count=20_000)
    (directory / "descriptor.json").write_bytes(msgspec.json.encode(job))
    for index, block in enumerate(layout.blocks):
        chunks = iterate_values(open_block(base_path, layout.base, block), block.parameter_count)
        get_block_values(job, index).gather_chunks(chunks).tofile(directory / f"values-{index}")


def run_python_round(directory: Path, block: int, step_count: int, thread_count: int) -> None:
    """The counterpart of sdk/benchmarks/train_round.cpp."""
    load_start = time.perf_counter()
    job = msgspec.json.decode((directory / "descriptor.json").read_bytes(), type=JobDescriptor)

    def open_revision(index: int) -> Revision:
        base = open_block(directory / "base.gguf", job.layout.base, job.layout.blocks[index])
        trained, values = get_block_values(job, index), FileValues(directory / f"values-{index}")
        return Revision(None, trained.parameter_count, MergedValues(base, trained, values))

    trainer = ChatTrainer(
        directory / "chats.jsonl", None, None, BackendOptions("engine", thread_count, MEMORY_BYTES)
    )
    trainer.load_model(job, directory, open_revision)
    load_seconds = time.perf_counter() - load_start
    trainer.start_round(block, 0)
    start, cpu_start = time.perf_counter(), time.process_time()
    for _ in range(step_count):
        assert trainer.train_step(), "the chats are exhausted"
    seconds, cpu_seconds = time.perf_counter() - start, time.process_time() - cpu_start
    result = trainer.finish_round()
    peak_kibibytes = int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1])
    figures = {
        "tokens_per_second": round(result.token_count / seconds, 1),
        "tokens_per_cpu_second": round(result.token_count / cpu_seconds, 1),
        "load_seconds": round(load_seconds, 2),
        "peak_rss_gb": round(peak_kibibytes * 1024e-9, 3),
        "loss": round(result.train_loss, 4),
    }
    print(json.dumps(figures))


def compare_trainers(arguments: argparse.Namespace) -> None:
    settings = list(map(str, (arguments.directory, arguments.block, arguments.steps, arguments.threads)))
    commands = {"python": [sys.executable, __file__, "run"]} | {name: [name] for name in arguments.programs}
    for _ in range(arguments.repeats):
        for name, command in commands.items():
            figures = json.loads(subprocess.check_output([*command, *settings]))
            print(json.dumps({"trainer": name} | figures), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    command = commands.add_parser("prepare")
    for name in ("model", "chats", "directory"):
        command.add_argument(name, type=Path)
    command = commands.add_parser("compare")
    command.add_argument("directory", type=Path)
    command.add_argument("programs", nargs="+", help="builds of sdk/benchmarks/train_round.cpp")
    for name, default in {"block": 14, "steps": 3, "threads": 2, "repeats": 3}.items():
        command.add_argument(f"--{name}", type=int, default=default)
    command = commands.add_parser("run", help="one round of the Python client")
    command.add_argument("directory", type=Path)
    for name in ("block", "steps", "threads"):
        command.add_argument(name, type=int)
    arguments = parser.parse_args()
    if arguments.command == "prepare":
        prepare_job(arguments.model, arguments.chats, arguments.directory)
    elif arguments.command == "compare":
        compare_trainers(arguments)
    else:
        run_python_round(arguments.directory, arguments.block, arguments.steps, arguments.threads)


if __name__ == "__main__":
    main()
