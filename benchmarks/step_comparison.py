"""`training_step.py compare`: the engine against the PyTorch back end, in alternating processes."""

import dataclasses
import importlib.util
import itertools
import math
import pickle
import subprocess
import sys
from pathlib import Path

import numpy as np
from step_worker import Measurement, StoredJob, Task

from fedlap.protocol.work import EXAMPLE_TOKENS
from fedlap.simulation.demo.chats import write_demo_chats
from fedlap.training.backend import MAX_PASS_TOKENS
from fedlap.training.chats.files import read_chats
from fedlap.training.encoding.examples import Example
from fedlap.training.pytorch.causal_model import load_config, load_encoder

CHAT_STEP_COUNT = 3
THREAD_COUNT = 4
SMALL_MEMORY_BYTES = 600 * 10**6


def create_workloads(store: Path, directory: Path) -> tuple[list[list[Example]], list[list[Example]]]:
    """Return a step of 512 tokens that are all targets, and a private job's steps on the demo's chats."""
    write_demo_chats(path := directory / "chats.jsonl", directory / "unused.jsonl", 1)
    examples = iter(load_encoder(store, MAX_PASS_TOKENS).encode_chats(read_chats(path)))
    chat_steps = [[] for _ in range(CHAT_STEP_COUNT)]
    for step in chat_steps:
        while count_tokens([step]) < EXAMPLE_TOKENS:
            step.append(next(examples))
    token_ids = np.concatenate([example.token_ids for example in examples])[:MAX_PASS_TOKENS]
    return [[Example(token_ids, np.arange(1, MAX_PASS_TOKENS))]], chat_steps


def count_tokens(steps: list[list[Example]]) -> int:
    return sum(len(example.token_ids) for example in itertools.chain(*steps))


def count_operations(stored: StoredJob, block: int) -> int:
    """Return the multiplications and additions of one target token with the weights, in both directions."""
    config, counts = load_config(stored.store), [item.parameter_count for item in stored.job.layout.blocks]
    return 2 * (sum(counts) + sum(counts[block:]) + 2 * config.vocab_size * config.hidden_size)


def compute_cosine(first: Measurement, second: Measurement) -> float:
    left, right = np.float64(first.gradient), np.float64(second.gradient)
    return round(left @ right / math.sqrt((left @ left) * (right @ right)), 4)


def compare_backends(store: Path, directory: Path, blocks: list[int] | None) -> dict[str, object]:
    stored, (long_steps, chat_steps) = (
        StoredJob(store.resolve(), directory),
        create_workloads(store, directory),
    )
    block_count = len(stored.job.layout.blocks)
    blocks = blocks or sorted({0, block_count // 2, block_count - 1})
    tasks = {
        "pytorch": Task("pytorch", 0, long_steps),
        "engine": Task("engine", 0, long_steps),
        "engine_threads": Task("engine", 0, long_steps, THREAD_COUNT),
        "engine_small": Task("engine", 0, long_steps, memory_bytes=SMALL_MEMORY_BYTES),
        "pytorch_chats": Task("pytorch", 0, chat_steps),
        "engine_chats": Task("engine", 0, chat_steps),
        "float32_chats": Task("float32", 0, chat_steps, THREAD_COUNT),
    }
    if importlib.util.find_spec("peft"):
        tasks["lora"] = Task("lora", 0, long_steps)
    results: dict[str, list[Measurement]] = {name: [] for name in tasks}
    for block, (name, task) in itertools.product(blocks, tasks.items()):
        (path := directory / "task").write_bytes(
            pickle.dumps((stored, dataclasses.replace(task, block=block)))
        )
        command = [sys.executable, "-c", "import step_worker; step_worker.main()", path]
        subprocess.run(command, check=True, cwd=Path(__file__).parent, stdout=sys.stderr)
        results[name].append(result := pickle.loads(path.read_bytes()))
        print(
            f"block {block}, {name}: {result.wall_seconds:.2f} s, {result.peak_rss_bytes / 1e9:.2f} GB",
            file=sys.stderr,
        )

    cpu_seconds = {name: sum(item.cpu_seconds for item in items) for name, items in results.items()}
    wall_seconds = {name: sum(item.wall_seconds for item in items) for name, items in results.items()}
    cosines = list(map(compute_cosine, results["engine_chats"], results["float32_chats"]))
    operation_count = MAX_PASS_TOKENS * sum(count_operations(stored, block) for block in blocks)
    return {
        "speedup": round(cpu_seconds["pytorch"] / cpu_seconds["engine"], 2),
        "chat_speedup": round(cpu_seconds["pytorch_chats"] / cpu_seconds["engine_chats"], 2),
        "thread_speedup": round(wall_seconds["engine"] / wall_seconds["engine_threads"], 2),
        "peak_rss_bytes": max(item.peak_rss_bytes for item in results["engine"] + results["engine_threads"]),
        "small_peak_rss_bytes": max(item.peak_rss_bytes for item in results["engine_small"]),
        "gradient_cosine": min(cosines),
        "gradient_cosines": dict(zip(blocks, cosines, strict=True)),
        "engine_operations_per_second": round(operation_count / cpu_seconds["engine"], -9),
        "tokens_per_core_second": {
            name: round(len(blocks) * count_tokens(task.steps) / cpu_seconds[name], 1)
            for name, task in tasks.items()
        },
    }
