"""One measurement of `training_step.py compare`, in a process that imports only its own back end."""

import math
import pickle
import re
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.client.revision import Revision
from fedlap.codec.stripes import get_block_values
from fedlap.model.gguf.values import open_block
from fedlap.model.value_sources import FileValues, MergedValues
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import FROZEN_FILE_NAME
from fedlap.protocol.operator_messages import ImportedModel
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.backend_choice import BackendOptions, open_backend
from fedlap.training.encoding.examples import Example


class StoredJob:
    """A private job with 2,000 clients a round, on the output of `training_step.py import`."""

    def __init__(self, store: Path, work_directory: Path, is_dense: bool = False, **settings) -> None:
        self.store, self._work_directory = store, work_directory
        self._model = msgspec.json.decode((store / "imported.json").read_bytes(), type=ImportedModel)
        self.job = create_descriptor(
            "benchmark", JobSpec(rounds=300, clients_per_round=2000, **settings), self._model.layout
        )
        if not is_dense:
            self.job = add_masking(self.job, PrivacyPolicy(), BLANK_KEY, enrolled_count=20_000)

    def map_block(self, block: int) -> np.ndarray:
        """Return the 16-bit values, which the import has dequantised."""
        return np.asarray(np.memmap(self.store / "blobs" / self._model.block_digests[block], np.uint16, "c"))

    def open_revision(self, block: int) -> Revision:
        """Return the block as a client stores it after a round: a base, and a file of trained values."""
        trained, layout = get_block_values(self.job, block), self.job.layout
        source = FileValues(self.store / "blobs" / self._model.block_digests[block])
        if layout.base_file:
            source = open_block(self.store / layout.base_file.file_name, layout.base, layout.blocks[block])
        base = Revision(None, trained.parameter_count, source)
        if trained.is_whole_block:
            return base
        if not (path := self._work_directory / f"values-{block}").exists():
            trained.gather_chunks(base.iterate_chunks()).tofile(path)
        return Revision(None, trained.parameter_count, MergedValues(source, trained, FileValues(path)))


@dataclass(frozen=True)
class Task:
    backend: str
    block: int
    steps: list[list[Example]]
    thread_count: int = 1
    memory_bytes: int = 10**9


@dataclass(frozen=True)
class Measurement:
    cpu_seconds: float
    wall_seconds: float
    peak_rss_bytes: int
    gradient: np.ndarray


def create_lora_step(stored: StoredJob, block: int) -> Callable[[list[Example]], None]:
    """PEFT's rank-8 LoRA on the matrices of `block`, with the whole model resident in bfloat16."""
    import peft
    import torch
    from safetensors.torch import load_file

    from fedlap.training.pytorch.causal_model import load_causal_model

    tensors, layout = load_file(stored.store / FROZEN_FILE_NAME), stored.job.layout
    for index, block_layout in enumerate(layout.blocks):
        values = torch.from_numpy(stored.map_block(index)).view(getattr(torch, layout.dtype))
        parts = values.split([math.prod(tensor.shape) for tensor in block_layout.tensors])
        tensors |= {
            item.name: part.view(item.shape) for item, part in zip(block_layout.tensors, parts, strict=True)
        }
    names = [item.name.removesuffix(".weight") for item in layout.blocks[block].tensors if item.shape[1:]]
    model = load_causal_model(stored.store, torch.bfloat16, tensors)
    model = peft.get_peft_model(model, peft.LoraConfig(r=8, target_modules=names))

    def run_step(examples: list[Example]) -> None:
        for example in examples:
            token_ids, positions = torch.tensor(example.token_ids), torch.tensor(example.target_positions)
            logits = model(token_ids[None, :-1], logits_to_keep=positions - 1, use_cache=False).logits[0]
            torch.nn.functional.cross_entropy(logits.float(), token_ids[positions]).backward()

    return run_step


def create_step(stored: StoredJob, task: Task, gradient: np.ndarray) -> Callable[[list[Example]], object]:
    job = stored.job
    if task.backend == "engine":
        options = BackendOptions("engine", task.thread_count, task.memory_bytes)
        backend = open_backend(job, stored.store, stored.open_revision, options)
    else:
        import torch

        torch.set_num_threads(task.thread_count)
        if task.backend == "lora":
            return create_lora_step(stored, task.block)
        if task.backend == "float32":
            torch.cpu.get_capabilities = dict
        # PyTorch is fastest on mapped 16-bit files, which is how release 0.4.0 trained.
        job = msgspec.structs.replace(job, layout=msgspec.structs.replace(job.layout, base=None))
        backend = open_backend(
            job, stored.store, stored.map_block, BackendOptions("pytorch", task.thread_count)
        )
    values = backend.read_trained_values(task.block)
    return lambda examples: backend.accumulate_gradients(examples, task.block, values, gradient)


def measure_task(stored: StoredJob, task: Task) -> Measurement:
    gradient = np.zeros(get_block_values(stored.job, task.block).count, np.float32)
    run_step = create_step(stored, task, gradient)
    run_step([Example(np.arange(8), np.arange(1, 8))])  # A warm-up.
    gradient.fill(0)
    cpu_start, wall_start = time.process_time(), time.perf_counter()
    for examples in task.steps:
        run_step(examples)
    seconds = time.process_time() - cpu_start, time.perf_counter() - wall_start
    # getrusage would include the parent's peak.
    peak_kibibytes = re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1]
    return Measurement(*seconds, 1024 * int(peak_kibibytes), gradient)


def main() -> None:
    """Replace the pickled arguments in the file sys.argv[1] by the result."""
    path = Path(sys.argv[1])
    path.write_bytes(pickle.dumps(measure_task(*pickle.loads(path.read_bytes()))))
