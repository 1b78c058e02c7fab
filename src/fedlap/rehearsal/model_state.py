"""A rehearsed job's plan, and its model as the coordinators would hold it."""

import math
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedlap.aggregation.sizing.job_plan import plan_job
from fedlap.aggregation.sizing.planning import BLANK_KEY
from fedlap.client.trainer import BlockBits
from fedlap.codec.grid import add_grid, get_block_grid, get_trained_grid, round_to_revision
from fedlap.codec.kernels import Floats
from fedlap.codec.master import advance_master, create_first_master
from fedlap.codec.patch import encode_patch
from fedlap.codec.stripes import get_block_values
from fedlap.model.importer import import_checkpoint
from fedlap.operations.job_control.job_file import UNSUBMITTED_JOB_ID, choose_default_policy
from fedlap.protocol.job import JobDescriptor, JobSpec, create_descriptor
from fedlap.protocol.layout import ModelLayout
from fedlap.storage.blobs import BlobStore
from fedlap.training.inspection import inspect_model

# The encoder needs a valid X25519 key, and no envelope is opened.
_UNUSED_KEY = replace(BLANK_KEY, public_key="09" + 31 * "00")


class BaseModel:
    """Version 0. `asset_directory` receives its blobs and the files that a trainer loads."""

    def __init__(self, name: str, asset_directory: Path) -> None:
        store = BlobStore(asset_directory / "blobs", is_durable=False)
        model = import_checkpoint(name, store.write_chunks, inspect_model)
        self.asset_directory, self.layout, self.block_digests = (
            asset_directory,
            model.layout,
            model.block_digests,
        )
        self._block_paths = [store.get_path(digest) for digest in model.block_digests]
        for asset in model.layout.client_assets:
            (path := asset_directory / asset.file_name).parent.mkdir(exist_ok=True)
            path.symlink_to(store.get_path(asset.digest))

    def read_block(self, block: int) -> BlockBits:
        return np.fromfile(self._block_paths[block], np.uint16)


def plan_rehearsal(spec: JobSpec, layout: ModelLayout, block_parameters: int | None = None) -> JobDescriptor:
    """Return the job as a cluster that permits its privacy_epsilon would plan it."""
    if block_parameters is not None:
        blocks = tuple(replace(block, parameter_count=block_parameters) for block in layout.blocks)
        layout = replace(layout, blocks=blocks)
    reply = replace(choose_default_policy(spec), enrolled_count=spec.fleet_size or 0)
    if spec.privacy_epsilon is not None:
        reply = replace(reply, policy=replace(reply.policy, max_epsilon="inf"))
    return plan_job(create_descriptor(UNSUBMITTED_JOB_ID, spec, layout), reply)


class ModelState:
    def __init__(self, base: BaseModel, planned_job: JobDescriptor) -> None:
        """`job` has the layout of `base`, and on each value the noise of `planned_job`."""
        self.planned_job = planned_job
        job, masking = replace(planned_job, layout=base.layout), planned_job.get_masking()
        size_ratio = planned_job.count_parameters(1) / job.count_parameters(1)
        noise_multiplier = masking.noise_multiplier * math.sqrt(size_ratio)
        masking = replace(masking, noise_multiplier=noise_multiplier, envelope_key=_UNUSED_KEY)
        job = replace(job, masking=masking)
        self.blocks = [base.read_block(block) for block in range(len(base.block_digests))]
        self.job = job = add_grid(job, self.blocks.__getitem__)
        self._masters = [
            create_first_master(job, block, digest, 0, get_block_values(job, block).gather(bits))
            for block, (digest, bits) in enumerate(zip(base.block_digests, self.blocks, strict=True))
        ]

    def apply_mean(self, block: int, mean: Floats) -> float:
        """Return the size of the new revision's patch, in bits per trained value."""
        job, old_bits, trained = self.job, self.blocks[block], get_block_values(self.job, block)
        self._masters[block] = master = advance_master(job, block, 0, self._masters[block], mean)
        self.blocks[block] = bits = old_bits.copy()
        trained.scatter(round_to_revision(master, job.layout.dtype, get_trained_grid(job, block)), bits)
        patch = encode_patch(old_bits, bits, job.layout.dtype, get_block_grid(job, block), job.stripe_count)
        return 8 * len(patch) / trained.count
