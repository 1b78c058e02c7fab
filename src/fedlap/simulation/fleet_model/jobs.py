"""The descriptor and the records of a modelled job, which has no blobs."""

from collections.abc import Mapping

from fedlap.coordinator.scheduling.round_machine import RoundMachine
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout, TensorLayout
from fedlap.protocol.log import BlobLog
from fedlap.protocol.manifest import Change
from fedlap.protocol.operator_messages import ImportedModel, RoundSummary
from fedlap.simulation.scenario import Scenario
from fedlap.simulation.scenario.plan import RunPlan


def create_plan(scenario: Scenario, block_cost_spread: float) -> tuple[RunPlan, JobDescriptor]:
    count, size = scenario.model.block_count, scenario.model.block_parameters
    layout = ModelLayout(
        "model", "bfloat16", 0.02, (BlockLayout("b", size, (TensorLayout("w", (size,)),)),) * count
    )
    plan = RunPlan(
        scenario=scenario,
        model=ImportedModel(layout, ()),
        block_train_seconds=tuple(
            scenario.fleet.train_seconds * block_cost_spread ** ((index + 0.5) / count - 0.5)
            for index in range(count)
        ),
        solo_time_share=1.0,
        shaping="tc",
        is_isolated=False,
        host_addresses=(),
        servers=(),
        worker_host_indices=(0,) * (scenario.fleet.population // 1000 + 1),
    )
    return plan, plan.create_job_descriptor()


def create_record(descriptor: JobDescriptor) -> JobRecord:
    return JobRecord(
        job_id=descriptor.job_id,
        spec=descriptor.spec,
        phase="running",
        submitted_unix_seconds=0.0,
        descriptor_digest="",
        manifest_digests=BlobLog().append(""),
        permanent_blobs=BlobLog(),
    )


def create_summary(
    open_round: RoundMachine, step_counts: Mapping[str, int], patch_bytes: float, end_time: float, now: float
) -> RoundSummary:
    return RoundSummary(
        round=open_round.number,
        block=open_round.block,
        committed_unix_seconds=now,
        commit_seconds=now - end_time,
        train_seconds=None,
        assigned_count=len(open_round.client_ids),
        counted_count=len(step_counts),
        counted_steps=sum(step_counts.values()),
        prefetching_count=0,
        patch_size_bytes=round(patch_bytes),
        refusal_counts={},
        train_loss=None,
        held_out_loss=None,
        diverged_count=0,
    )


def create_change(summary: RoundSummary) -> Change:
    return Change(
        block=summary.block, patch="", patch_size_bytes=summary.patch_size_bytes, master="", contributors=""
    )
