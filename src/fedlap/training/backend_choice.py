"""The choice between the native engine and PyTorch. Neither is imported before a job needs it."""

import importlib.util
import logging
import os
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from fedlap.protocol.job import JobDescriptor
from fedlap.runtime.cpus import count_usable_cpus
from fedlap.storage.scratch import require_temporary_space
from fedlap.training.backend import BlockReader, ModelBackend, UnsupportedModelError

# The interpreter, a tokenizer of 128,000 tokens and a round's arrays. See journal/small-client.md.
_CLIENT_MEMORY_BYTES = 330 * 10**6
# A phone has at most about this many fast cores.
_MAX_DEFAULT_ENGINE_THREADS = 4

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class BackendOptions:
    name: Literal["auto", "engine", "pytorch"] = "auto"
    """`auto` takes the engine if it is installed and supports the model."""
    thread_count: int | None = None
    """By default OMP_NUM_THREADS, or the usable cores, of which the engine takes at most four."""
    memory_bytes: int = 10**9
    """The whole client's memory with the engine. With less, it recomputes more of each pass."""


def _open_engine(
    job: JobDescriptor, asset_directory: Path, read_block: BlockReader, options: BackendOptions
) -> ModelBackend:
    if importlib.util.find_spec("fedlap_engine") is None:
        raise UnsupportedModelError("the package fedlap-engine is not installed")
    from fedlap.training.engine.backend import EngineBackend

    variable = os.environ.get("OMP_NUM_THREADS", "")
    max_thread_count = max(int(variable), 1) if variable.isdecimal() else _MAX_DEFAULT_ENGINE_THREADS
    return EngineBackend(
        job,
        asset_directory,
        read_block,
        thread_count=options.thread_count or min(count_usable_cpus(), max_thread_count),
        memory_bytes=options.memory_bytes - _CLIENT_MEMORY_BYTES,
    )


def _create_pytorch_cache_directory() -> None:
    """Otherwise the import of torch._dynamo creates it, and after one failure every later import fails."""
    if "TORCHINDUCTOR_CACHE_DIR" not in os.environ:
        require_temporary_space()
        directory = Path(tempfile.gettempdir(), f"torchinductor_uid_{os.getuid()}")
        directory.mkdir(exist_ok=True)
        os.environ["TORCHINDUCTOR_CACHE_DIR"] = str(directory)


def open_backend(
    job: JobDescriptor, asset_directory: Path, read_block: BlockReader, options: BackendOptions
) -> ModelBackend:
    if options.name != "pytorch":
        try:
            return _open_engine(job, asset_directory, read_block, options)
        except UnsupportedModelError as error:
            if options.name == "engine" or importlib.util.find_spec("torch") is None:
                raise UnsupportedModelError(
                    f"the model needs the PyTorch back end of the extra [train]: {error}"
                ) from None
            logger.info("training with PyTorch: %s", error)
    _create_pytorch_cache_directory()
    from fedlap.training.pytorch.backend import PyTorchBackend
    from fedlap.training.pytorch.threads import set_thread_count

    set_thread_count(options.thread_count)
    return PyTorchBackend(job, asset_directory, read_block)
