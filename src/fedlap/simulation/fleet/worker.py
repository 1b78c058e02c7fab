"""A worker process, which runs many synthetic phones or one that really trains. See spec.py."""

import asyncio
import functools
import gc
import logging
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fedlap.codec.warm_up import compile_kernels
from fedlap.protocol.encoding import decode_message
from fedlap.runtime.node import run_until_signalled
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.simulation.fleet.devices import Device, SyntheticDevice
from fedlap.simulation.fleet.link import report_loop_error
from fedlap.simulation.fleet.phone_table import PhoneTable
from fedlap.simulation.fleet.population import PhoneSource, Population
from fedlap.simulation.fleet.shared_blobs import SharedBlobs
from fedlap.simulation.fleet.spec import READY_LINE, WORKER_FILE_PREFIX, ClientFault, PhoneSpec, WorkerSpec
from fedlap.simulation.fleet.training_device import TrainingDevice
from fedlap.simulation.fleet.updates import create_noise_tables
from fedlap.simulation.history_files import HistoryWriter
from fedlap.simulation.network.shaping import LinkPool
from fedlap.simulation.results import ClientStartsSampled
from fedlap.simulation.run_directory import RunDirectory

# A full collection stops the worker's phones for 0.15 s, but only it frees a client that has run for minutes.
_COLLECTION_THRESHOLDS = (20_000, 10, 2)
# Two, so that the generation of a large update does not hold up the decoding of a patch.
_THREAD_COUNT = 2
# Real phones take no CPU time from the servers.
_NICE_INCREMENT = 5
_DELAY_SAMPLE_SECONDS = 5.0


def create_population(
    spec: WorkerSpec, phones: PhoneSource, writer: HistoryWriter, links: LinkPool | None = None
) -> Population:
    def create_training_device(phone: PhoneSpec, _: bytes | None) -> Device:
        return TrainingDevice(spec, phone, functools.partial(ChatTrainer, Path(str(phone.chat_path))))

    if phones[0].chat_path:
        # Only these workers pay for the import of PyTorch.
        from fedlap.training.trainer import ChatTrainer

        return Population(spec, phones, create_training_device, writer.write_record, links)
    create_noise_tables(spec.seed)
    directories = Path(spec.initial_blob_directory), Path(spec.scratch_directory) / "revisions"
    create_device = functools.partial(SyntheticDevice, spec, SharedBlobs(*directories, writer.write_record))
    return Population(spec, phones, create_device, writer.write_record, links)


async def run_worker(spec: WorkerSpec, table: PhoneTable) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
    asyncio.get_running_loop().set_exception_handler(report_loop_error)
    logging.getLogger("fedlap.client").setLevel(logging.WARNING)
    compile_kernels()
    links = LinkPool(spec.segment_counts, spec.has_link_priority) if spec.segment_counts else None
    with HistoryWriter(Path(spec.history_directory), WORKER_FILE_PREFIX) as writer:
        population = create_population(spec, table, writer, links)
        gc.freeze()
        gc.set_threshold(*_COLLECTION_THRESHOLDS)
        print(READY_LINE, flush=True)
        reader = asyncio.StreamReader(limit=2**24)
        await asyncio.get_running_loop().connect_read_pipe(
            lambda: asyncio.StreamReaderProtocol(reader), sys.stdin
        )
        if await reader.readline():
            await run_until_first_exit(
                _apply_faults(reader, table, population),
                population.run_phones(),
                _record_start_delays(population, writer),
                *([links.run_commands()] if links else []),
            )


async def _apply_faults(reader: asyncio.StreamReader, table: PhoneTable, population: Population) -> None:
    """Apply each line of `reader`, and return at its end."""
    async for line in reader:
        fault = decode_message(line, ClientFault)
        for position in table.find_positions(fault.client_ids):
            population.apply_fault(position, fault)


async def _record_start_delays(population: Population, writer: HistoryWriter) -> None:
    while True:
        await asyncio.sleep(_DELAY_SAMPLE_SECONDS)
        if delays := population.start_delays:
            writer.write_record(ClientStartsSampled(time.time(), len(delays), max(delays)))
            delays.clear()


if __name__ == "__main__":
    os.nice(_NICE_INCREMENT)
    run_path, spec_path, table_path = map(Path, sys.argv[1:])
    worker_spec = decode_message(spec_path.read_bytes(), WorkerSpec)
    run_until_signalled(run_worker(worker_spec, PhoneTable(RunDirectory(run_path), table_path)))
