"""A worker process, which runs many synthetic phones or one that really trains. See spec.py."""

import asyncio
import functools
import gc
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fedlap.codec.warm_up import compile_kernels
from fedlap.protocol.encoding import decode_message
from fedlap.runtime.node import run_until_signalled
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.simulation.fleet.devices import Device, SyntheticDevice
from fedlap.simulation.fleet.phone import Phone
from fedlap.simulation.fleet.shared_blobs import SharedBlobs
from fedlap.simulation.fleet.spec import READY_LINE, WORKER_FILE_PREFIX, ClientFault, WorkerSpec
from fedlap.simulation.fleet.training_device import TrainingDevice
from fedlap.simulation.fleet.updates import create_noise_tables
from fedlap.simulation.history_files import HistoryWriter

# A full collection over thousands of phones stops all of them for a long time.
_COLLECTION_THRESHOLDS = (20_000, 20, 100)
# Two, so that the generation of a large update does not hold up the decoding of a patch.
_THREAD_COUNT = 2
# Real phones take no CPU time from the servers.
_NICE_INCREMENT = 5


def create_phones(spec: WorkerSpec, writer: HistoryWriter) -> dict[str, Phone]:
    devices: list[Device]
    if any(phone.chat_path for phone in spec.phones):
        # Only these workers pay for the import of PyTorch.
        from fedlap.training.trainer import ChatTrainer

        devices = [
            TrainingDevice(spec, phone, functools.partial(ChatTrainer, Path(str(phone.chat_path))))
            for phone in spec.phones
        ]
    else:
        create_noise_tables(spec.seed)
        directories = Path(spec.initial_blob_directory), Path(spec.scratch_directory) / "revisions"
        blobs = SharedBlobs(*directories, writer.write_record)
        devices = [SyntheticDevice(spec, phone, blobs) for phone in spec.phones]
    return {
        phone.client_id: Phone(spec, phone, device, writer.write_record)
        for phone, device in zip(spec.phones, devices, strict=True)
    }


async def run_worker(spec: WorkerSpec) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
    compile_kernels()
    with HistoryWriter(Path(spec.history_directory), WORKER_FILE_PREFIX) as writer:
        phones = create_phones(spec, writer)
        gc.freeze()
        gc.set_threshold(*_COLLECTION_THRESHOLDS)
        print(READY_LINE, flush=True)
        reader = asyncio.StreamReader(limit=2**24)
        await asyncio.get_running_loop().connect_read_pipe(
            lambda: asyncio.StreamReaderProtocol(reader), sys.stdin
        )
        if await reader.readline():
            lifecycles = (phone.run_phone() for phone in phones.values())
            await run_until_first_exit(_apply_faults(reader, phones), *lifecycles)


async def _apply_faults(reader: asyncio.StreamReader, phones: dict[str, Phone]) -> None:
    """Apply each line of `reader`, and return at its end."""
    async for line in reader:
        fault = decode_message(line, ClientFault)
        for client_id in phones.keys() & fault.client_ids:
            phones[client_id].apply_fault(fault)


if __name__ == "__main__":
    os.nice(_NICE_INCREMENT)
    run_until_signalled(run_worker(decode_message(Path(sys.argv[1]).read_bytes(), WorkerSpec)))
