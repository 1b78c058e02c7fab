"""Job fixtures for the coordinator's state machines."""

from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout, TensorLayout
from fedlap.protocol.log import BlobLog
from fedlap.protocol.manifest import Change
from fedlap.protocol.operator_messages import RoundSummary
from fedlap.protocol.privacy import DEMO_POLICY

PARAMETER_COUNT = 1_000_000
BLOCK_SIZE_BYTES = 2 * PARAMETER_COUNT


def create_job(*arguments, **settings):
    """Return the descriptor and the record of a job without noise, at 4 bits per parameter."""
    descriptor, record = create_unplanned_job(*arguments, **{"upload_bits": 4} | settings)
    return add_masking(descriptor, DEMO_POLICY, BLANK_KEY), record


def create_unplanned_job(job_id="job", block_count=4, phase="running", **settings):
    block = BlockLayout("layer", PARAMETER_COUNT, (TensorLayout("weight", (PARAMETER_COUNT,)),))
    layout = ModelLayout("test", "bfloat16", 0.02, (block,) * block_count)
    spec = JobSpec(**{"rounds": 40, "clients_per_round": 10, **settings})
    record = JobRecord(
        job_id=job_id,
        spec=spec,
        phase=phase,
        submitted_unix_seconds=0.0,
        descriptor_digest=f"descriptor-{job_id}",
        manifest_digests=BlobLog([f"manifest-{job_id}-0"]),
        permanent_blobs=BlobLog([f"descriptor-{job_id}"]),
    )
    return create_descriptor(job_id, spec, layout), record


def create_change(round_number, block):
    return Change(
        block=block,
        patch=f"patch-{round_number}",
        patch_size_bytes=BLOCK_SIZE_BYTES // 4,
        master=f"master-{round_number}",
        contributors=f"contributors-{round_number}",
    )


def create_summary(round_number, **fields):
    defaults = {
        "block": 0,
        "committed_unix_seconds": 0.0,
        "commit_seconds": 0.0,
        "train_seconds": None,
        "assigned_count": 11,
        "counted_count": 11,
        "counted_steps": 220,
        "prefetching_count": 0,
        "patch_size_bytes": BLOCK_SIZE_BYTES // 4,
        "refusal_counts": {},
        "train_loss": None,
        "held_out_loss": None,
        "diverged_count": 0,
    }
    return RoundSummary(round=round_number, **{**defaults, **fields})
